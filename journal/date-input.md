# Date and time input has two passes

**Problem (KA30).** `DateTimeParser` tried regular expressions at each position, and so decided a token's end and its meaning at once.
PostgreSQL first splits the text by its characters alone. Unusual input therefore got another SQLSTATE, or was valid in only one of the two.
[QRY72](bugs/QRY72-unusual-timestamps.md) had added a rule for each such find.

**Choice.** More rules could not converge, and a date library has another grammar. `DateTimeLexer` now yields five kinds of token,
and the parser gives each a meaning by the parts that are still missing. The behaviour was taken from reading PostgreSQL's `datetime.c`.
The abbreviations of the session's zone come from its zone file, which replaced a list for a few zones, and made `LMT` and `WIB` work.

**Check.** `DateTimeInputTest` compares the value or SQLSTATE of mutated random texts with PostgreSQL 18.6, for four types and four zones.
Its default of 10,000 texts per zone found no difference. 150,000 per zone found three causes:

| Input | PostgreSQL | Result |
|---|---|---|
| `2024 March 1.5 1020` | The day's fraction becomes a fraction of a second | Followed |
| `13/5/2024 now utc+3` as a time | `now` replaces the invalid date | Followed |
| `36612023-366` | 32-bit overflow gives 1334360-11-02 | Not followed: 22008, as the manual says |

**Cost.** Formatting and parsing 300,000 values, medians of 7 on a busy machine: dates 72 instead of 52 ms, since the special case for
ISO dates is gone; `timestamptz` 284 instead of 297 ms.
