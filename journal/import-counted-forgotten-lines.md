# The rerun of an import counted forgotten memories as imported

Found by a model that tested the connectors.

After a failed import and a `forget --all`, the rerun reported every line as imported, but rightly did not store the forgotten ones again. It took the stored
results of the first run's writes for its own. It now reads each namespace's index before it repeats the interrupted window, counts an earlier result as
existing, and says that this includes forgotten memories. `ImportCommandTest.rerunKeepsTheOrderAndRevivesNothing` shows it. A rerun costs one recall for each
namespace of that window.
