// Prints a line without flushing it, and dies.
#include <signal.h>
#include <stdio.h>

int main(void) {
  puts("last words");
  return raise(SIGKILL);
}
