# The audit's scenes of folders on a disk

    lab/audit/run --seed N chores writebacks blackouts trees

Seeds 1 to 4 made 823 copies, while the fixes were under way. 407 confirmed copies were read again after a loss of power, and none was wrong. Seed 5 played `chores` and `trees` on later code, and they held.

The one complaint was from `trees`, at seed 1: [a pull failed when a file was removed](../bugs/fixed/bug-a-pull-fails-if-its-folder-shrinks.md).

With `never-sync-a-folder` planted, `chores` found 5 of 11 copies gone. With `refuse-a-folder-that-is-in-place` in the same build, `trees` found 6 needless failures.
