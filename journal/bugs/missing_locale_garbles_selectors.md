# A locale that was not installed garbled selectors

Found by an independent test of the operator's tools.

**How it showed.** With `LANG=de_DE.UTF-8` on a machine without it, as after ssh, `--match 'm{site!="Köln"}'` deleted Köln too. An erasure of Köln erased
nothing, and its export was empty. All exited with 0.

**Cause.** The launcher chose UTF-8 only if the locale was *named* C. When any category names a missing locale, the JVM is in the C locale all the
same, and reads each byte outside ASCII as U+FFFD.

**Fix** (e1cf3e5b). The launcher asks `locale` what is in effect, and takes any complaint as the C locale. The commands also refuse an argument or a
`SKERRY_` value with U+FFFD, which covers Latin-1 bytes in a UTF-8 locale, and the jar run by itself.

**Tests.** `ArgumentsTest.selectorsAreUtf8InALocaleThatIsMissing` and `textThatTheLocaleCannotDecodeIsRefused`, which fail on 0.5.0.

**Cost.** A label that really holds U+FFFD is now written `\ufffd` in a selector.

**Not chosen.** Always forcing UTF-8, which would have refused the selectors of someone whose Latin-1 locale works.
