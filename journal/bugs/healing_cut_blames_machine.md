# A controller blamed a healthy machine as its own cut healed

Found by seed 11 of `SilentPlacesTest`, when new messages shifted the simulator's random numbers.

**How it showed.** After the controller had been cut off for 700 ms, a healthy machine lost its regions.

**Cause.** Heartbeats return over one beat. A machine whose nodes all came last looked silent beside the others.

**Fix** (5b590a09). A node that has just been silent itself counts as evidence only after a beat.

**Test.** `LivenessTest` (e0c20de1), whose first case fails without the fix.

**Cost.** A machine that really fails during such a cut is given up about a beat later.
