# MITgcm's and ROMS's own cases through a death and a stop

Both models were built from their sources with gfortran at `-O0`, on Debian's Open MPI 4.1, and ROMS with `PERFECT_RESTART`. The commands came from an installed prefix. These are single runs, on one loaded machine.
Each case ran undisturbed under `gridcast run`, and as a named run. There rank 0 was killed inside its third restart file, and the run was stopped inside the next attempt's third.

## MITgcm

The verification set-ups are too short for restarts. Each was given 28 steps and pickups every 4, rolling in about half. All binary output and the last pickups were compared byte by byte. netCDF output and logs were not.

| of 32 set-ups, in 25 experiments | count | which |
| --- | --- | --- |
| The same bytes | 29 | Among them Orlanski and Stevens boundaries, floats, an offline run, sea ice, ice shelves and `longstep` |
| The last pickups differ, and are those of the model's own restarts at the same steps | 2 | `adjustment.cs-32x32x1`, `seaice_itd` |
| The same bytes but for `SBO_global`, which the model names by its first step | 1 | `global_ocean.90x40x15` |

Nine of those were first refused, and ran after the change that the message asked for. Seven had means whose periods those pickups would cut. Two had another set-up's pickups in their folder.
Three went back to their first step, since their means had not ended yet. With 40 steps and a later death they went on from step 20, with the same bytes.
`seaice_obcs` is not counted: it fails undisturbed at that length.

## ROMS

Each case had 96 steps and `NRST == 12`, with its other periods scaled to that. Every variable with a time was compared, in all files. None was refused.

| case | differences from the undisturbed run |
| --- | --- |
| UPWELLING, also in netCDF-4, and RIVERPLUME1 | `w` in the history records of the two restarts' steps; `ru`, `rv`, `rubar` and `rvbar` in the last restart record |
| KELVIN, WINDBASIN, OVERFLOW | That `w`, and in OVERFLOW `ubar` by less than any number, as in the sign of a zero |
| SEAMOUNT, also with `LcycleRST == F`, and UPWELLING with `NDEFHIS` | Those four in the restart record |

All later history and all means had the same bits. In all nine runs, every file had the values that ROMS's own restarts at the same steps give.
GRAV_ADJ and SOLITON are not counted: they failed undisturbed in these builds.

The commands were [mended once more](../bugs/first-rewrite-of-prepare-mistook-files-and-edits.md) after these runs. Only three cases were then run again, with the same results.
