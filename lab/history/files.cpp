#include "lab/history/files.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <fstream>

namespace tw::history {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMagic = "Tidewater history\n";
constexpr std::string_view kMatchExtension = ".match";

fs::path folder(const fs::path& dir) {
  return dir / "history";
}

[[noreturn]] void fail(const fs::path& path, std::string_view cause) {
  throw FileError(fmt::format("{}: {}", path.string(), cause));
}

void write_file(const fs::path& path, ByteView body) {
  std::uint64_t checksum = XXH3_64bits(body.data(), body.size());
  const fs::path draft = fs::path(path) += ".part";
  std::ofstream out(draft, std::ios::binary);
  out << kMagic << text_of(encode(kFormatVersion, Fixed<8>(checksum))) << text_of(body);
  out.close();
  std::error_code error(errno, std::generic_category());
  if (out) fs::rename(draft, path, error);
  if (!out || error) fail(path, "cannot write it: " + error.message());
}

template <class T>
T read_file(const fs::path& path) {
  std::error_code error;
  const std::uintmax_t size = fs::file_size(path, error);
  if (error) fail(path, error.message());
  Bytes bytes(size);
  std::ifstream in(path, std::ios::binary);
  if (!in.read(reinterpret_cast<char*>(bytes.data()), static_cast<std::streamsize>(size))) {
    fail(path, std::generic_category().message(errno));
  }

  Reader reader(bytes);
  if (text_of(reader.raw(kMagic.size())) != kMagic) fail(path, "it is not a Tidewater history");
  const auto version = reader.read<std::uint32_t>();
  if (reader.ok() && version != kFormatVersion) {
    fail(path, fmt::format("its format is version {}, and this release reads {}", version, kFormatVersion));
  }
  std::uint64_t checksum = 0;
  reader(Fixed<8>(checksum));
  const ByteView body = reader.rest();
  std::optional<T> value;
  if (reader.ok() && checksum == XXH3_64bits(body.data(), body.size())) value = decode<T>(body);
  if (!value) fail(path, "it is damaged or cut short");
  return std::move(*value);
}

}  // namespace

void begin_history(const fs::path& dir, const GameModule& game) {
  std::error_code error;
  fs::create_directories(folder(dir), error);
  if (error) fail(folder(dir), error.message());
  for (const fs::path& file : list_matches(dir)) {
    if (!fs::remove(file, error)) fail(file, error.message());
  }
  write_file(folder(dir) / "game", encode(game));
}

void save_match(const fs::path& dir, const MatchHistory& history) {
  const std::string name = fmt::format("{:02x}{}", fmt::join(history.match.bytes, ""), kMatchExtension);
  write_file(folder(dir) / name, encode(history));
}

GameModule load_game(const fs::path& dir) {
  return read_file<GameModule>(folder(dir) / "game");
}

std::vector<fs::path> list_matches(const fs::path& dir) {
  std::error_code error;
  std::vector<fs::path> files;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder(dir), error)) {
    if (entry.path().extension() == kMatchExtension) files.push_back(entry.path());
  }
  if (error) fail(folder(dir), error.message());
  std::ranges::sort(files);
  return files;
}

MatchHistory load_match(const fs::path& file) {
  auto history = read_file<MatchHistory>(file);
  for (const Diary& diary : history.diaries) {
    if (diary.player() >= history.setup.players.size() || !diary.read([](Instant, const Entry&) {})) {
      fail(file, "one of its diaries is damaged");
    }
  }
  return history;
}

}  // namespace tw::history
