# The rerun of an import deleted a rewritten memory

Found by a model that tested the connectors.

`import --overwrite` stored a line and was interrupted, a user made that memory permanent, and the line's expiry time passed. The rerun turned the line
into a forget with a new request id, and so deleted the user's memory. The checkpoint now holds the time by which its window's lines counted as expired,
so the rerun sends the same writes and gets their stored results. `ImportCommandTest.rerunKeepsAnUpdateOfALineThatHasExpiredSince` shows it.
The checkpoint has one more field.
