"""Jobs in C, Fortran and Python, through lost machines, attempts and struck endings."""
