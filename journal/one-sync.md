# One sync for each commit
