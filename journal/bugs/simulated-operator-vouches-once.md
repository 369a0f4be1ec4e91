# The simulation's operator would not vouch twice

**Found by** a run of 4,400 seeds of `TestOperations`, of which one failed.

**How it showed.** After a vouch, the founder was cut off before the two empty replicas had fetched its era, and then the power failed. The store waited for good.

**Cause.** The test was wrong. The store asked for a second vouch, and had to: the founder cannot know that the others never fetched the era, committed, and lost their disks again. The simulated operator stopped vouching once the founder's state was rewound.

**Fix.** It vouches again when the replica's status asks for that, as the manual tells a real one to.

**Test.** The seed no longer led there, so `TestAPowerCutBeforeAVouchedEraHasSpreadNeedsASecondVouch` plays the steps. It fails with the old operator.

**Cost.** None.
