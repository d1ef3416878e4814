# A backup through a symbolic link replaces the link

**How it showed.** It exited with 0, and the file on the other storage stayed old.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 3.

**Cause,** by reading. The draft is renamed over the path as it was typed.

**Fix.** Not yet fixed.

**Test.** The story `backup_through_a_link_leaves_the_real_file_stale`, in `testbed/checks/bugs`.
