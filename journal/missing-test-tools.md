# `./relaymem test` stopped for missing tools

Found by a model that followed the README.

**How it showed.** On a fresh machine, the command only named the Debian packages and micromamba.

**Cause.** Only `.ci/run` installed packages, and the Python tools came only from micromamba.

**Fix.** The command installs the packages with `apt-get`, through `sudo` if necessary. Without micromamba, it installs the same
versions of the Python tools with `pip`.

**Test.** CI installs its packages this way, because `.ci/run` now only calls the command.

**Cost.** The command may ask for the password of `sudo`. Systems without `apt-get` still get a list of packages.
