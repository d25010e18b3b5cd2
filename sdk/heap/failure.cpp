#include <stdexcept>

/// An exception is the one way for a game to tell the relay why it failed.
extern "C" [[noreturn]] void throw_failure(const char* cause) {
  throw std::runtime_error(cause);
}
