// Has a module call the relay's functions in place of some of the process's.
#pragma once

#include <map>
#include <string>

#include "game/elf_file.h"

namespace tw {

/// By the name of the function that each replaces.
using Substitutes = std::map<std::string, void*>;

/// For a module that has just been opened. It keeps any such function that it has brought along itself, and
/// its libraries keep all of theirs.
void substitute(void* library, const Imports& imports, const Substitutes& substitutes);

}  // namespace tw
