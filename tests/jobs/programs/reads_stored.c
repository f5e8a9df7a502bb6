/* reads_stored FOLDER: reads what python/stored.py has saved, with no job. */
#include <gridcast/gridcast.h>
#include <stdint.h>
#include <stdio.h>

int main(int count, char** words) {
  gridcast_stored* stored = NULL;
  if (count != 2 || gridcast_open_stored(words[1], NULL, &stored) != GRIDCAST_OK) return 1;
  double heat[6] = {0};
  int64_t step = 0;
  size_t bytes = 0;
  gridcast_state_part state[] = {{"heat", heat, sizeof heat}, {"step", &step, sizeof step}};
  if (gridcast_stored_bytes(stored, 2, "heat", &bytes) != GRIDCAST_OK) return 1;
  if (gridcast_read_stored(stored, 2, state, 2) != GRIDCAST_OK) return 1;
  printf("%d ranks, %zu bytes, step %d, heat %g\n", gridcast_stored_ranks(stored), bytes, (int)step,
         heat[5]);
  if (gridcast_read_stored(stored, 4, state, 2) == GRIDCAST_INVALID_ARGUMENT)
    puts(gridcast_last_outcome()->message);
  gridcast_close_stored(stored);
  return 0;
}
