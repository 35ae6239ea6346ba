# One declaration per setting

A setting stood in five places: the record component, its Javadoc, a positional `DEFAULTS` constructor, a check in the compact
constructor and a hand-written row of docs/configuration.md. Only the key was checked against the docs. To find the line of an
invalid value, `SettingsBinder` searched the exception's text for a key, so the result depended on each message's wording.

| Option | Result |
| --- | --- |
| Constants such as Kafka's `ConfigDef`, read with `settings.get(KEY)` | Not built: every use of `settings.maxWait()` and every test that constructs a record would change, and a component would no longer state which settings it reads |
| Bean Validation annotations | Not built: a new dependency that covers the check, but neither the default nor the table |
| An annotation on each record component | Chosen |

An annotation cannot hold code, and half of the defaults depend on the heap or the cores. They all have the form that the manual already
used, `heap / 8, at most 256MiB`, so a default is such a term and the table prints it unchanged. The three checks between settings fit the
same form (`segment_bytes * 2`), which removed the last constructor checks.

The costs: a misspelled term fails when the defaults are created and not at compile time, and a record constructed directly is not checked.
One default moved: `binary.event_send_cores` on 3, 5 or 7 cores is now the documented `cores / 8` and not rounded down to a quarter.
