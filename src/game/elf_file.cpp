#include "game/elf_file.h"

#include <elf.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <stdexcept>
#include <vector>

namespace tw {
namespace {

/// Never leaves this file.
struct Malformed : std::runtime_error {
  using runtime_error::runtime_error;
};

/// A process has one allocator, since what one library allocates another may free.
bool is_allocators(std::string_view name) {
  constexpr std::array kNames{"malloc",         "calloc",   "realloc",           "reallocarray",
                              "free",           "valloc",   "pvalloc",           "aligned_alloc",
                              "posix_memalign", "memalign", "malloc_usable_size"};
  constexpr std::array kOperators{"_Znw", "_Zna", "_Zdl", "_Zda"};
  return std::ranges::count(kNames, name) != 0 || std::ranges::count(kOperators, name.substr(0, 4)) != 0;
}

class ElfFile {
 public:
  explicit ElfFile(ByteSpan content) : content_(content) {
    if (content.size() < sizeof(Elf64_Ehdr) || !text_of(content).starts_with(ELFMAG))
      throw Malformed("it is not a shared library");
    const auto header = read<Elf64_Ehdr>(0);
    if (header.e_ident[EI_CLASS] != ELFCLASS64 || header.e_machine != EM_X86_64)
      throw Malformed("it was built for another processor than x86-64");

    require_part(header.e_shoff, header.e_shnum * sizeof(Elf64_Shdr));
    for (std::size_t index = 0; index < header.e_phnum; ++index) {
      const auto& segment = segments_.emplace_back(read<Elf64_Phdr>(header.e_phoff, index));
      require_part(segment.p_offset, segment.p_filesz);
    }
    // Linkers put this table last. A copy that takes its room first may load, with zeros for its data.
    if (header.e_shnum > 1 && read<Elf64_Shdr>(header.e_shoff, header.e_shnum - 1).sh_type == SHT_NULL)
      throw Malformed("it ends in zeros: was it copied whole?");
  }

  /// Only a symbol that a relocation names is ever looked up for the module.
  void bind_to_own_symbols() {
    std::map<Elf64_Sxword, Elf64_Xword> tags;
    for (const Elf64_Dyn& entry : dynamic_entries()) tags[entry.d_tag] = entry.d_un.d_val;
    const auto name_at = [&](std::uint64_t offset) { return text_at(offset_of(tags[DT_STRTAB]), offset); };
    for (const auto& [table, size] : {std::pair(DT_RELA, DT_RELASZ), std::pair(DT_JMPREL, DT_PLTRELSZ)}) {
      for (std::size_t index = 0; index < tags[size] / sizeof(Elf64_Rela); ++index) {
        const auto relocation = read<Elf64_Rela>(offset_of(tags[table]), index);
        const std::uint64_t symbol = ELF64_R_SYM(relocation.r_info);
        if (symbol == STN_UNDEF) continue;
        const std::uint64_t at = offset_of(tags[DT_SYMTAB]) + symbol * sizeof(Elf64_Sym);
        const std::string_view name = name_at(read<Elf64_Sym>(at).st_name);
        if (!is_allocators(name)) protect(at);
      }
    }
  }

 private:
  void require_part(std::uint64_t offset, std::uint64_t size) const {
    if (offset > content_.size() || size > content_.size() - offset)
      throw Malformed(fmt::format("it is cut short at {} bytes: was it copied whole?", content_.size()));
  }

  template <class Item>
  [[nodiscard]] Item read(std::uint64_t table, std::uint64_t index = 0) const {
    require_part(table, (index + 1) * sizeof(Item));
    Item item;
    std::memcpy(&item, &content_[table + index * sizeof item], sizeof item);
    return item;
  }

  [[nodiscard]] std::uint64_t offset_of(Elf64_Addr address) const {
    for (const Elf64_Phdr& segment : segments_) {
      if (segment.p_type == PT_LOAD && address - segment.p_vaddr < segment.p_filesz)
        return segment.p_offset + (address - segment.p_vaddr);
    }
    throw Malformed("its table of symbols is damaged");
  }

  [[nodiscard]] std::vector<Elf64_Dyn> dynamic_entries() const {
    std::vector<Elf64_Dyn> entries;
    const auto dynamic = std::ranges::find(segments_, Elf64_Word{PT_DYNAMIC}, &Elf64_Phdr::p_type);
    if (dynamic == segments_.end()) throw Malformed("it is not a shared library");
    for (std::size_t index = 0; index < dynamic->p_filesz / sizeof(Elf64_Dyn); ++index) {
      const auto entry = read<Elf64_Dyn>(dynamic->p_offset, index);
      if (entry.d_tag == DT_NULL) break;
      entries.push_back(entry);
    }
    return entries;
  }

  [[nodiscard]] std::string_view text_at(std::uint64_t table, std::uint64_t offset) const {
    require_part(table, offset);
    const std::string_view rest = text_of(content_.subspan(table + offset));
    return rest.substr(0, rest.find('\0'));
  }

  /// The loader shares a unique symbol among all libraries, even those that were opened with RTLD_LOCAL.
  void protect(std::uint64_t at) {
    auto symbol = read<Elf64_Sym>(at);
    if (symbol.st_shndx == SHN_UNDEF || ELF64_ST_VISIBILITY(symbol.st_other) == STV_HIDDEN) return;
    if (ELF64_ST_BIND(symbol.st_info) == STB_GNU_UNIQUE)
      symbol.st_info = static_cast<std::uint8_t>(ELF64_ST_INFO(STB_GLOBAL, ELF64_ST_TYPE(symbol.st_info)));
    symbol.st_other = STV_PROTECTED;
    std::memcpy(&content_[at], &symbol, sizeof symbol);
  }

  ByteSpan content_;
  std::vector<Elf64_Phdr> segments_;
};

}  // namespace

std::optional<std::string> make_self_contained(ByteSpan content) {
  try {
    ElfFile(content).bind_to_own_symbols();
  } catch (const Malformed& flaw) {
    return flaw.what();
  }
  return std::nullopt;
}

}  // namespace tw
