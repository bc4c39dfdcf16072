# A delete was confirmed by a server that had just left the list

Found as: the cache's model, once it played deletes. By reading, 0e476101 has it too

## How it showed

A client's lease still gave a key to C. Another client left C out, and stored the key on A. The first then deleted it at C, which succeeded, and A's value stayed.

## Cause

A server that was spared took any delete, since clients remove keys there before they change them elsewhere.

## Fix

A server takes the delete of a key that it does not own only if its seats have not changed since the client looked.

## Test

`no_delete_or_clear_is_undone_whatever_the_kind_of_key_the_bounds_and_the_files` in the model, which failed at seed 747. It was not shown on real processes.

## Cost

Such a delete takes one more round.
