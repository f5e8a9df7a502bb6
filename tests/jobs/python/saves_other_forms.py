"""saves_other_forms.py FIRST SECOND RESTORED HOW: saves 800 bytes in two forms, and restores them in a third."""
import sys

import numpy

import gridcast

FIELDS = [("potential_temperature_in_kelvin", "f8"), ("absolute_salinity_by_mass", "f8")]
FORMS = {"10x10": numpy.zeros((10, 10)), "4x25": numpy.zeros((4, 25)), "25x4": numpy.zeros((25, 4)),
         "bytes": numpy.zeros(800, "u1"), "integers": numpy.zeros(100, "i8"),
         "record": numpy.zeros(50, FIELDS), "swapped": numpy.zeros(50, FIELDS[::-1])}
first, second, restored = ({"field": FORMS[word]} for word in sys.argv[1:4])

with gridcast.join() as world:
    try:
        world.restore(first)
    except gridcast.NoCheckpoint:
        world.start_over(first)
    try:
        if sys.argv[4] == "request":
            world.save(second, wait=False).wait()
        else:
            world.save(second)
        print("it is saved")
        world.restore(restored)
        print("it is restored")
    except gridcast.Refused as refusal:
        print("it is refused:", refusal)
