#include "game/imports.h"

#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>

#include "base/check.h"

namespace tw {

void substitute(void* library, const Imports& imports, const Substitutes& substitutes) {
  constexpr std::uintptr_t kPageBytes = 4096;
  link_map* loaded = nullptr;
  TW_CHECK(dlinfo(library, RTLD_DI_LINKMAP, &loaded) == 0);
  for (const auto& [name, offset] : imports.functions) {
    const auto found = substitutes.find(name);
    auto* const slot = reinterpret_cast<void**>(loaded->l_addr + offset);
    if (found == substitutes.end() || *slot != dlsym(RTLD_DEFAULT, name.c_str())) continue;
    const std::uintptr_t page = offset / kPageBytes * kPageBytes;
    // The loader protects only pages that end within that part.
    const bool is_locked =
        page + kPageBytes > imports.locked_from && page + kPageBytes <= imports.locked_until;
    const auto protect = [&](int access) {
      return !is_locked || mprotect(reinterpret_cast<void*>(loaded->l_addr + page), kPageBytes, access) == 0;
    };
    if (!protect(PROT_READ | PROT_WRITE)) continue;
    *slot = found->second;
    protect(PROT_READ);
  }
}

}  // namespace tw
