# L4: the retry that `tideline append` called safe lost and doubled lines

**How it showed.** With `--client-id` and no `--seq`, an overload ended with advice to send the input again from a line and a number.
That exited 0, with some lines missing and others saved twice. The advice was also given when another process had taken the number.

**Cause.** The client gives a refused append's number to the next one, so lines and numbers fell out of step. The advice also began
at the first unknown line, and passed over refused ones before it.

**Fix.** The command asks for the ID's last number once, and numbers every line itself. A refused line then leaves a gap, which stops
the lines behind it. The advice begins at the first line that failed in any way, and is not given if a number was found taken or the ID
has ended. A line that another process saved under the same number, with the same contents, is refused (`Receipt.Retried` tells).

**Tests.** `cmd/tideline/append_test.go`, where one test follows the advice as it is printed.

**Cost.** With `--client-id` the log is always asked to remember 1,024 results.
