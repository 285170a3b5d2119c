# Undecodable arguments merged namespaces

Found by models that tested the connectors, the fleet tools and unusual hosts.

**Symptom.** If `LANG` named a locale that was not installed, `mcp --namespace user/张伟` and `user/李娜` used one namespace, and
`token add` gave two teams one prefix. Under `LANG=C`, the Latin-1 bytes of `Möller` overwrote `Müller`. All commands exited with 0.

**Cause.** The JVM replaces each byte that it cannot decode with U+FFFD. The launcher selected UTF-8 only for the locales `C` and
`POSIX`. Only the data commands looked for U+FFFD, and only in locales other than UTF-8.

**Fix.** The launcher always sets `LC_ALL=C.UTF-8`, and `ArgumentRules` refuses U+FFFD in any argument of `relaymem` and `relaymem mcp`.

**Tests.** `CommandErrorTest.invalidCommandNamesItsCause` and `LauncherTest.missingLocaleIsReplacedByUtf8`.

**Cost.** A terminal in another encoding must convert non-ASCII arguments. A text that really contains U+FFFD needs `import` or a
client, because the JVM does not tell it from an invalid byte.
