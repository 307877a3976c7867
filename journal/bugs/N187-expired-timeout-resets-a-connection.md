# N187: a call with an expired timeout reset a healthy connection

**Found by.** The fault test on the build with UndefinedBehaviorSanitizer, on an overloaded machine.

**Symptom.** Two managers ended with a signed overflow: the minimum time plus -19 ms. The report had no stack, so the place was
found by reading.

**Cause.** A caller that computes its timeout from a deadline can pass a negative one to `Channel::call`. The silence detector
then got a negative interval, and reported silence at once. The channel reset its connection, which failed all other calls on it.
A timeout of about -5 ns gave an interval of 0, and a division by zero. Release 0.3.0 has the same code.

**Fix.** A call whose timeout is not positive fails without examining the connection. The detector's other intervals are constants or
positive options.

**Failed attempts.** None.

**Cost.** None.

**Test.** `ConnectionTest.ChannelKeepsItsConnectionAfterACallWithAnExpiredTimeout`.
