#include "store/wreck_pages.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "store/wrecks.h"

namespace tw {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kUsualPageBytes = 4096;
constexpr std::size_t kLogHeaderBytes = 32;
constexpr std::size_t kFrameHeaderBytes = 24;
constexpr std::uint8_t kTableLeaf = 13;
constexpr std::array<std::uint8_t, 4> kTreePages{2, 5, 10, kTableLeaf};
/// Far above any result or piece.
constexpr std::uint64_t kRowBytesMax = 1U << 24;

/// Takes big-endian values off the front of some bytes, and zeros once they have run out.
struct Scanner {
  ByteView take(std::uint64_t size) {
    overran |= size > rest.size();
    const ByteView taken = rest.first(std::min<std::uint64_t>(size, rest.size()));
    rest = rest.subspan(taken.size());
    return taken;
  }
  std::uint64_t fixed(std::size_t size) {
    std::uint64_t value = 0;
    for (const std::uint8_t byte : take(size)) value = value << 8 | byte;
    return value;
  }
  std::uint64_t varint() {
    std::uint64_t value = 0;
    for (int count = 0; count < 8; ++count) {
      const std::uint64_t byte = fixed(1);
      value = value << 7 | (byte & 0x7f);
      if (byte < 0x80) return value;
    }
    return value << 8 | fixed(1);
  }

  ByteView rest;
  bool overran = false;
};

std::uint32_t number_at(ByteView bytes, std::size_t offset, std::size_t size) {
  return static_cast<std::uint32_t>(Scanner{bytes.subspan(offset)}.fixed(size));
}

LooseRow::Column column_of(std::uint64_t type, Scanner& body) {
  constexpr std::array<std::size_t, 8> kNumberBytes{0, 1, 2, 3, 4, 6, 8, 8};
  if (type >= 12) {
    const ByteView blob = body.take((type - 12) / 2);
    return {.blob = {blob.begin(), blob.end()}};
  }
  if (type == 0 || type >= kNumberBytes.size()) return {type == 9 ? 1 : 0};
  const std::size_t unused_bits = 64 - 8 * kNumberBytes[type];
  return {static_cast<std::int64_t>(body.fixed(kNumberBytes[type]) << unused_bits) >> unused_bits};
}

/// None if it is no record.
std::vector<LooseRow::Column> columns_of(ByteView record) {
  constexpr std::size_t kColumnsMax = 16;
  Scanner body{record};
  Scanner types{body.take(Scanner{record}.varint())};
  types.varint();
  std::vector<LooseRow::Column> columns;
  while (!types.rest.empty() && columns.size() < kColumnsMax)
    columns.push_back(column_of(types.varint(), body));
  if (body.overran) columns.clear();
  return columns;
}

/// How much of a row is in its leaf.
std::uint64_t local_bytes(std::uint64_t row_bytes, std::uint64_t page_bytes) {
  const std::uint64_t most = page_bytes - 35;
  const std::uint64_t least = (page_bytes - 12) * 32 / 255 - 23;
  if (row_bytes <= most) return row_bytes;
  const std::uint64_t remainder = least + (row_bytes - least) % (page_bytes - 4);
  return remainder <= most ? remainder : least;
}

std::size_t page_bytes_in(const std::optional<Bytes>& header) {
  if (!header || !text_of(*header).starts_with("SQLite format 3")) return kUsualPageBytes;
  const std::size_t bytes = number_at(*header, 16, 2);
  return bytes >= 512 && std::has_single_bit(bytes) ? bytes : kUsualPageBytes;
}

using Checksum = std::pair<std::uint32_t, std::uint32_t>;

Checksum checksum_at(ByteView bytes, std::size_t offset) {
  return {number_at(bytes, offset, 4), number_at(bytes, offset + 4, 4)};
}

/// A log's checksum goes on from the one before it, over words in the byte order of the machine that wrote
/// it.
Checksum checksum_over(std::initializer_list<ByteView> parts, Checksum sum) {
  for (const ByteView part : parts) {
    std::array<std::uint32_t, 2> words{};
    for (std::size_t at = 0; at < part.size(); at += sizeof words) {
      std::memcpy(words.data(), &part[at], sizeof words);
      sum.first += words[0] + sum.second;
      sum.second += words[1] + sum.first;
    }
  }
  return sum;
}

Checksum checksum_of(ByteView frame, Checksum before) {
  return checksum_over({frame.first(8), frame.subspan(kFrameHeaderBytes)}, before);
}

}  // namespace

WreckPages::File::File(const fs::path& path)
    : bytes(fs::file_size(path)), descriptor_(::open(path.c_str(), O_RDWR | O_CLOEXEC)) {
  if (descriptor_ < 0) descriptor_ = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor_ < 0) throw fs::filesystem_error("cannot open", path, {errno, std::generic_category()});
}

WreckPages::File::~File() {
  ::close(descriptor_);
}

std::optional<Bytes> WreckPages::File::read(std::uint64_t offset, std::size_t size) const {
  Bytes data(size);
  const std::uint64_t there = std::min<std::uint64_t>(size, bytes - std::min(offset, bytes));
  if (std::cmp_less(::pread(descriptor_, data.data(), size, static_cast<off_t>(offset)), there))
    return std::nullopt;
  return data;
}

void WreckPages::File::discard(std::uint64_t offset, std::size_t size) const {
  ::fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
              static_cast<off_t>(size));
}

WreckPages::WreckPages(const fs::path& file)
    : file_(file),
      page_bytes_(page_bytes_in(file_.read(0, 18))),
      count_(static_cast<std::uint32_t>((file_.bytes + page_bytes_ - 1) / page_bytes_)) {
  if (!fs::exists(log_of(file))) return;
  log_.emplace(log_of(file));
  index_log();
}

/// None if there is no such frame.
Bytes WreckPages::salts_of_first_sound_frame() const {
  const std::uint64_t frame_bytes = kFrameHeaderBytes + page_bytes_;
  Checksum before;
  for (std::uint64_t at = kLogHeaderBytes; at + frame_bytes <= log_->bytes; at += frame_bytes) {
    const std::optional<Bytes> frame = log_->read(at, frame_bytes);
    if (!frame || number_at(*frame, 0, 4) == 0) continue;
    const Checksum own = checksum_at(*frame, 16);
    if (checksum_of(*frame, std::exchange(before, own)) == own)
      return {frame->begin() + 8, frame->begin() + 16};
  }
  return {};
}

void WreckPages::index_log() {
  const std::optional<Bytes> header = log_->read(0, kLogHeaderBytes);
  log_unreadable_ = !header;
  if (!header) return;
  const std::uint64_t frame_bytes = kFrameHeaderBytes + page_bytes_;
  std::map<std::uint32_t, std::uint64_t> uncommitted;
  Checksum sum = checksum_at(*header, 24);
  bool damaged = number_at(*header, 0, 4) == 0 || checksum_over({ByteView(*header).first(24)}, {}) != sum;
  const Bytes salts =
      damaged ? salts_of_first_sound_frame() : Bytes(header->begin() + 16, header->begin() + 24);
  for (std::uint64_t at = kLogHeaderBytes; at + frame_bytes <= log_->bytes; at += frame_bytes) {
    const std::optional<Bytes> frame = log_->read(at, frame_bytes);
    log_unreadable_ |= !frame;
    if (!frame) continue;
    // Other salts mark what is left from before the last checkpoint, or a frame that was never written.
    const bool current = std::ranges::equal(ByteView(*frame).subspan(8, 8), salts);
    sum = checksum_of(*frame, sum);
    damaged |= !current || sum != checksum_at(*frame, 16);
    if (!current) continue;
    uncommitted[number_at(*frame, 0, 4)] = at + kFrameHeaderBytes;
    if (number_at(*frame, 4, 4) == 0) continue;
    commits_since_damage_ += damaged ? 1 : 0;
    for (const auto& [number, offset] : std::exchange(uncommitted, {})) {
      if (damaged && number != 0) superseded_.push_back(place_of(number));
      logged_at_[number] = offset;
    }
  }
  // A damaged frame may give any number.
  logged_at_.erase(logged_at_.upper_bound(count_ + static_cast<std::uint32_t>(log_->bytes / frame_bytes)),
                   logged_at_.end());
  if (!logged_at_.empty()) count_ = std::max(count_, logged_at_.rbegin()->first);
}

WreckPages::Place WreckPages::place_of(std::uint32_t number) const {
  const auto logged = logged_at_.find(number);
  return logged != logged_at_.end() ? Place{true, logged->second} : Place{false, (number - 1) * page_bytes_};
}

std::optional<Bytes> WreckPages::bytes_of(std::uint32_t number) const {
  const Place place = number > count_ ? superseded_.at(number - count_ - 1) : place_of(number);
  return (place.in_log ? *log_ : file_).read(place.offset, page_bytes_);
}

void WreckPages::discard(std::uint32_t number) const {
  if (!superseded_.empty() && logged_at_.contains(number)) return;  // The file's version may be yet to read.
  file_.discard((number - 1) * page_bytes_, page_bytes_);
}

WreckPages::Page WreckPages::read(std::uint32_t number) const {
  constexpr std::size_t kLeafHeaderBytes = 8;
  const std::optional<Bytes> bytes = bytes_of(number);
  if (!bytes) return {.unreadable = true};
  // An overflow page begins with the number of the next, which only in a huge file looks like a type.
  Page page{std::ranges::count(kTreePages, bytes->front()) != 0 && number_at(*bytes, 0, 4) > count_};
  if (bytes->front() != kTableLeaf) return page;
  Scanner offsets{ByteView(*bytes).subspan(kLeafHeaderBytes)};
  for (std::uint32_t cells = number_at(*bytes, 3, 2); cells > 0 && !offsets.overran; --cells) {
    const std::uint64_t offset = offsets.fixed(2);
    if (offset >= kLeafHeaderBytes && offset < page_bytes_) read_cell(ByteView(*bytes).subspan(offset), page);
  }
  return page;
}

void WreckPages::read_cell(ByteView cell, Page& page) const {
  Scanner scanner{cell};
  const std::uint64_t row_bytes = scanner.varint();
  LooseRow row{.rowid = static_cast<std::int64_t>(scanner.varint())};
  if (row_bytes > kRowBytesMax) return;
  const ByteView local = scanner.take(local_bytes(row_bytes, page_bytes_));
  Bytes record(local.begin(), local.end());
  for (auto next = static_cast<std::uint32_t>(scanner.fixed(4)); record.size() < row_bytes;) {
    if (next == 0 || next > count_) return;
    const std::optional<Bytes> more = bytes_of(next);
    page.unreadable |= !more;
    if (!more) return;
    row.overflow.push_back(std::exchange(next, number_at(*more, 0, 4)));
    record.insert(record.end(), more->begin() + 4, more->end());
  }
  row.columns = columns_of(ByteView(record).first(row_bytes));
  if (!row.columns.empty()) page.rows.push_back(std::move(row));
}

}  // namespace tw
