# Ranges in bind joins

## Problem

A bind join sent only the keys of one equality. "The events of this shipment's carrier in the hour before delivery" moved all events of the carrier.
Without an equality it sent the lowest and highest bound, which selects nearly everything once the outer rows lie far apart.

## Options

Transferred rows on real engines, in the median of 3 to 5 runs. The machine was busy, so times are only indicative.

| Query, at scale 0.3 | Outer rows | Keys only | With ranges and tiles |
|---|---|---|---|
| Carrier and hour | 1 | 13,005 | 6 |
| Self-join on carrier and 20 minutes | a few | 69,226 | 25 |
| Carrier and hour, outer join | 8 | 56,279 | 40 |
| An hour alone, in MongoDB | 8 | 600,024 | 336 |
| Carrier and hour | 1,065 | 531,550 | 227,481 |

1. **One range beside the keys** costs two parameters, so it is always sent unless the key is unique. It suffices for one outer row.
2. **Tiles** sort the outer rows by their bound, and send an `OR` of up to 32 conjunctions. Every connector already translates that.
3. **Chunks** run one tiled statement per 32 rows, through the existing `Apply`.
4. **A sent table** is now also tried for a plain join with further conditions. MongoDB took about 280 ms for 8 rows, so it is no general answer.

A key set of intervals, which the executor merges and divides among statements, was not built: overlapping intervals in two statements return a row twice.

## Wrong guesses

- "Tiles degrade gradually." With 43 rows in 32 tiles, at scale 1, the query without a key moved 495,120 rows in 2.4 s: a tile of two rows selects
  the months between them. In chunks its statements returned 3,293 rows, and it took 84 ms.
- "A tile has a 32nd of the keys, so it selects a 32nd of their rows." Every tile has the frequent keys. The prior is now the square root.
- `timestamp::date = ANY (keys)` inside the tiles selects nothing that the derived bounds do not. Further keys are sent only for plain columns.
