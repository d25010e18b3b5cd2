// Prints the server's table of routes, for comparison with docs/openapi.yaml.
#include <fmt/format.h>

#include "api/call.h"

int main() {
  for (const tw::api::Route& route : tw::api::routes()) {
    fmt::print("{} {} {} {}\n", route.method, route.path, route.scope ? to_string(*route.scope) : "none",
               fmt::join(route.parameters, " "));
  }
}
