# `label_replace` read names otherwise than Prometheus

Found by an independent test of the new engine, against Prometheus 2.42. 0.5.0 has it too.

**How it showed.** The template `$1é` gave group 1 and `é`, where Prometheus takes `1é` for an unknown name and gives nothing. `(?P<n>n).*|(?P<n>s).*` got 400.

**Cause.** A reference's name was matched by Java's `\w`, which is ASCII, where Go takes any letter or digit. The parser refused a repeated name, as RE2/J does and Go does not.

**Fix** (62808065). A name takes every letter, decimal digit and `_`. Groups may share a name, which then means the first of them that took part in the match, even if it took nothing.
In a delete or rule, a shared name [waits for the upgrade to be finalized](new_regex_breaks_rollback.md).

**Tests.** Both cases of `LabelReplaceTest` failed without the fix. `RegexTest` had RE2/J judge repeated names, and now leaves that one error out. It also tells a group that took
no part from an empty one.

**Cost.** A template that has a letter outside ASCII straight after `$1` must now say `${1}`, as in Prometheus.
