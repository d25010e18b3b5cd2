// What C++ runtimes keep for each thread: the exceptions that it is handling, and how many are in flight.
//
// A call that is left by a jump leaves them as they were at that moment, for every later call on the thread.
// An exception that one runtime throws and another catches leaves both counts wrong.
#pragma once

namespace tw {

/// For a module that stays loaded. It may have a runtime of its own, which is found if it is exported.
void note_runtime_of(void* library);

/// This thread's, as it is before a call of a game.
class ExceptionState {
 public:
  ExceptionState();

  /// Puts it back, and clears that of the modules' runtimes. The call's exceptions are not destroyed.
  void restore() const;

  /// The Itanium C++ ABI's __cxa_eh_globals.
  struct Globals {
    void* caught = nullptr;
    unsigned in_flight = 0;
  };

 private:
  Globals programs_;
};

}  // namespace tw
