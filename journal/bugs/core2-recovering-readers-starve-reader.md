# Rejoining readers took the log from the only healthy one

**Found by** a model-run test. With one follower down and three readers rejoining slowly, the fourth refused all 180 reads of 20 s.

**Cause.** A follower gives its three subscriptions to the lowest ids, and the displaced reader turned only to readers that serve.

**Fix.** After those, it tries the lower ids that do not serve yet. They publish once their log grows, and the order of ids keeps the tree free of cycles. The script's reader now answers all 184 reads.
Never displacing a serving reader would need the subscriber's state in each demand, which is a new message.

**Test.** `ClusterViewTests`. A simulated scenario with stalled readers passed without the fix, for a reason that was not found, and was dropped. **Cost.** None.
