# A no-data code was accepted and never matched

**Found** by a model that tested 0.3.0. 65,535 W was saved with `no_data` as an alias, as `[0xFFFF]` or without brackets, and overloaded a transformer.

**Cause.** Every entry that was not a plain decimal became a text to compare, including the name of an alias.

**Fix.** `ValueCodes` matches numbers by value, in the mapping's separator or with a YAML radix prefix, and refuses an entry of digits that is not one number. `MappingFile` refuses
aliases, a list without brackets, and `[99999,9]` beside a decimal comma. `values: {1: 0}` matches `1.0`, but `01` remains another code.

**Cost.** A mapping with such an entry must be corrected.

**Test.** `MappedValuesTest.matchesACodeByItsValue` and `refusesACodeThatWouldNeverMatch`.
