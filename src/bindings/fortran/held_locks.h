/* The OpenMP locks that a thread holds. A jump out of a batch releases those that were taken
 * inside, as an exception would. batch_bodies.c keeps the list, and openmp_locks.c fills it. */
#pragma once

typedef void (*LockFunction)(void* lock);

void gridcast_fortran_note_locked(void* lock, LockFunction unlock);
void gridcast_fortran_note_unlocked(const void* lock);
