# A write command could not be repeated safely

Found by a model that read the data commands.

`remember` and `forget` generated a request id but did not print it when the outcome was unknown. A repeat was therefore a new write, and a
repeated `forget --all` could delete newer memories. The error now names the id. `UnknownOutcomeTest` shows it. The fix has no cost.
