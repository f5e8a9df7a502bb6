"""GPAW: a few steps towards the ground state of C60, in LCAO mode."""
from ase.build import molecule
from ase.parallel import parprint
from gpaw import GPAW

atoms = molecule("C60")
atoms.center(vacuum=3)
loose = {"energy": 1, "density": 0.05, "eigenstates": 1}
atoms.calc = GPAW(mode="lcao", basis="dzp", h=0.25, convergence=loose, txt="c60.txt")
parprint("answer", atoms.get_potential_energy())
