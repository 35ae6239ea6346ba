# The comparison ignored quotes inside an expression's literals

**Found by** reading the code. Generated columns, defaults, constraints, indexes and views with `'5'` and with `'5"'` had equal checksums.

**Cause.** The unlogged `sql_quote_show_create` decides the quotes around names, so the query removed every backtick and double quote.

**Fix.** A regular expression tells literals from quoted names, and only names lose their quotes. The primary still sends one SQL text to all copies.

**Tests.** Seven pairs in `TableQueriesIT.definitionsTellSimilarObjectsApart`, and `definitionsIgnoreHowTheWriterQuotedNames` against false differences.

**Cost.** One `REGEXP_REPLACE` for each expression that has a literal. It was not timed.

**Open.** An expression above 16,384 characters still loses all quotes (`definitionsTellQuotesInLongExpressionsApart`).
MySQL ends a long search with an error at `regexp_time_limit`, which no session can raise, and that would stop the comparison of all definitions.
