# A clone of a machine that had a draft open could write to the committed file

Found as: an independent review, C4

## How it showed

A machine was cloned while it received a file on a network file system. A write of the clone that arrived after the original's commit changed the confirmed file.

## Cause

A handle outlasts a rename, and the clone's kernel sends what it has cached without asking the receiver. That does harm only if the file has since been given other bytes there. It could be, in four ways:

- A later push took over the open draft of an earlier one.
- A resume copied an earlier draft, and then overwrote the pieces that differed.
- A draft was truncated, on a full disk or after an error.
- A folder's resume copied the wrong blocks of a file that a backup had linked, and then overwrote them.

## Wrong guesses

This was held to have no fix, since only another file has another handle, and filling that file takes writes again. The argument assumed that the original then writes other bytes to the same place. It need not.

Counting only the writes over a resume's copy was tried first. It missed the truncations, a piece that one push sends twice with other bytes, and a hole that the kernel sends as zeros with the rest of its page.

## Fix

On a file system that other hosts may share, a committed file has had one value for each byte, and has never been truncated.

- A folder's open draft serves one push. The next push opens a new one, as it would after a restart.
- A draft records its holes (`file_draft/write_once.rs`). If a write changes a byte outside them, the draft is copied to a new file before its commit, and the copy is what is read back.
- A draft that must be emptied gets a new file. The old one is truncated only under a name that is never committed.
- A folder's resume copies only blocks that match the manifest.

At first a `Store` that wraps a `Folder` got the first of these only if it gave that `folder`. Now the server notices that a file's draft was opened on its thread, whatever wraps it.
Reopening every store's draft for each push would be simpler, but a store that keeps nothing of a closed draft could then not resume a killed push.

## Test

Each of these failed without the fix:

- the six tests in `crates/transfer/tests/transfers/rivals/clones.rs`;
- `the_copy_of_a_linked_file_gets_none_of_its_wrong_blocks`, in `crates/transfer/src/folders/draft_tests.rs`.

They replace `hosts_of_a_shared_folder_that_were_cloned_with_a_draft_open_both_write_to_it`. Its clone wrote a byte that no receiver had issued, which any program that has a file open can do.

## Cost

On a network file system, a resume that overwrites anything copies its draft twice instead of once. That includes a resume that fills a hole which its first attempt left.
A push that follows a killed one within 30 seconds now reads the draft once more, and on a network file system copies it. A push with no earlier draft costs the same as before.
