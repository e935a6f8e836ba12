"""What the scripts share. The rigs that judge a node share no code with it."""
