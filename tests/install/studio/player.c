/* The least that shows the headers compile as C and the library loads: it refuses a ticket, with a cause. */
#include <stdio.h>
#include <tidewater/client.h>

int main(void) {
  const tw_client_options options = {.ticket = "not a ticket"};
  tw_error error = {0};
  if (tw_client_open(&options, &error) != NULL) return 1;
  puts(error.message);
  return error.message[0] == '\0';
}
