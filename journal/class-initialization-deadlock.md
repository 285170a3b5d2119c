# A starting node hung before its load

**Found by** one run of `ClockStepTest`, in which `cluster up` did not return.

**How it showed.** One node connected to its peers, and then logged neither its load nor its warm-up for 110 s. No stack was taken.

**Cause.** `StateMachineHook.NONE` was an anonymous subclass of its own interface, which has default methods. The load thread
initializes the interface and then the subclass. The warm-up initializes every class, and so can take the subclass first. Two threads
that were released together on those classes deadlocked in the first round. An analysis of the jar's static initializers found no other
cycle in the project's classes.

**Fix.** The constant is gone. Finishing the warm-up before the load was written first, and dropped once the cycle was known.

**Test.** `ArchitectureTest.noStaticInitializerCreatesASubtypeOfItsClass`.

**Cost.** None.
