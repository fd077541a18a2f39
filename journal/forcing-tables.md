# Forcing files: a short list of forms

The reader had grown a guess for each file that went wrong, and testers still found six more ([bug 822](bugs/bug-822-forcing-files-misread.md)).

| Option | Outcome |
|---|---|
| More guesses | Not tried again. A wrong guess ends in an `applied` command |
| `pandas.read_csv` or `csv.Sniffer` | Rejected on paper. Splitting cells was never the fault, and `csv.reader` already does it. Neither finds the headings under a title, or reads units, and pandas pads short rows |
| Only `time,NAME` and commas | Rejected. People's files have titles, notes and other delimiters |
| The headings must name both columns, and then show where the table starts | Chosen |

A word in a heading is a known unit, a known remark, or part of the name. So an unknown word makes the name differ, and the file is refused. An unknown word in brackets is taken for a unit, and is refused too.

A parameter's limits were to decide whether -9999 is a reading. But the limits of a BMI model's 32-bit inputs are ±3e38, so the other readings decide.

Four tables were saved again in 188 ways, and every row was compared. The first version gave the expected result for 141, and refused 44 with a cause. One differed only in a unit's letter case, which is accepted.
It wrongly refused `2.000E+03` between tabs, and took a row of totals for a reading. Both are mended.
