# Files as people save them

0.1.0 ignored the header `Rating (kVA)` without a message, refused quoted line breaks and metadata tables, and merged two transformers
that a spreadsheet had rounded to `1.23456E+13`.

- **Names** match without case, spaces, brackets, dots, hyphens and underscores. Dropping every other character too would read
  `Generation (%)` as `generation`. Units are not converted: `Rating (MVA)` is ignored and named.
- **Titles and line breaks** are both the question whether a line may be data. Counting separators, as before, refused any note with two
  commas in a file of three columns. A line now resembles a row if it has numbers and digits in the same required columns as a real
  row. Plain RFC 4180 was rejected, because two stray quotes would then swallow the rows between them without a message.
- **Ids** that cannot be told apart on a screen are refused. Ids that differ in case or leading zeros only get a warning, because ids
  are documented as case-sensitive and base64 ids collide that way by chance. ICU's confusable tables were not worth their size for 33
  Cyrillic and Greek letters.
- One 18-digit id in a thousand ends in three zeros, so rounding to 15 digits is decided for a whole column.
