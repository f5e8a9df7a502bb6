# Choosing an algorithm
