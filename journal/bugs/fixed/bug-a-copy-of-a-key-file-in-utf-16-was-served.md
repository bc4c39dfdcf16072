# A copy of a key file in UTF-16 was served

Found as: an independent review of the fix for ops-5

## How it showed

A server's key file was saved as UTF-16, as PowerShell does, and a backup of it lay in the served folder. A caller with the reader's key pulled the backup, and so had the writer's key. A backup in UTF-8 was refused.

## Cause

An endpoint decodes UTF-16 when it reads its keys. The search for copies did not.

## Fix

Both use one decoder.

## Test

    cargo test -p lanebreak-transfer --test transfers in_utf_16

## Cost

A look at the first two bytes of each small file.
