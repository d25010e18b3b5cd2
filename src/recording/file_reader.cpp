#include "recording/file_reader.h"

#include <fmt/format.h>

namespace tw::recording {
namespace {

using Kind = ReplayError::Kind;

void check_version(std::uint8_t version) {
  if (version <= kFormatVersion) return;
  throw ReplayError(Kind::kTooNew, fmt::format("its format is version {}, and this release reads up to {}: "
                                               "replay it with a newer tidewater",
                                               version, kFormatVersion));
}

}  // namespace

FileReader::FileReader(std::istream& in) : in_(in) {
  read_header();
  const std::optional<ByteView> item = next();
  std::optional<Opening> opening = item ? decode<Opening>(*item) : std::nullopt;
  if (!opening) fail_as_damaged("does not describe a match");
  opening_ = std::move(*opening);
}

void FileReader::read_header() {
  std::array<char, kMagic.size()> start{};
  in_.read(start.data(), start.size());
  offset_ = static_cast<std::uint64_t>(in_.gcount());
  const std::string_view seen(start.data(), offset_);
  if (seen.empty()) throw ReplayError(Kind::kNotARecording, "it is empty");
  if (!text_of(kMagic).starts_with(seen)) {
    const char* const hint = seen.starts_with("{\"error\"") ? ", but an error from the API"
                             : seen.find("TWR") != std::string_view::npos
                                 ? ": it was altered as if it were text"
                                 : "";
    throw ReplayError(Kind::kNotARecording, fmt::format("it is not a Tidewater recording{}", hint));
  }
  std::uint8_t version = 0;
  read_exactly({&version, 1});
  check_version(version);
  if (version == 0) fail_as_damaged("has no version");
}

std::optional<ByteView> FileReader::next() {
  while (!closing_) {
    if (items_.empty()) {
      read_section();
      continue;
    }
    const auto item = items_.read<ByteView>();
    if (!items_.ok()) fail_as_damaged("ends inside a record");
    if (item_++ < next_) continue;
    ++next_;
    return item;
  }
  return std::nullopt;
}

void FileReader::read_section() {
  section_offset_ = offset_;
  std::array<std::uint8_t, kSectionLengthBytes> prefix{};
  read_exactly(prefix);
  const auto length = std::bit_cast<std::uint32_t>(prefix);
  if (length > kSectionBytesMax) fail_as_damaged("is longer than any can be");
  Bytes frame(length);
  read_exactly(frame);
  std::optional<Bytes> plain = decompress(frame);
  if (!plain) fail_as_damaged("fails its checksum");
  plain_ = std::move(*plain);
  check_version(plain_[0]);

  const std::optional<Section> section = decode<Section>(plain_);
  if (!section) fail_as_damaged("is malformed");
  if (next_ == 0) match_ = section->match;
  if (section->match != match_) fail_as_damaged("is of another match");
  if (section->first > next_) fail_as_damaged(fmt::format("comes too soon: record {} is missing", next_));
  if (section->kind == Section::Kind::kItems) {
    items_ = Reader(section->content);
    item_ = section->first;
    return;
  }
  closing_ = decode<MatchResult>(section->content);
  if (!closing_) fail_as_damaged("does not hold a result");
  if (in_.peek() != std::istream::traits_type::eof()) fail_as_damaged("should be the last, but more follows");
}

void FileReader::read_exactly(ByteSpan bytes) {
  in_.read(reinterpret_cast<char*>(bytes.data()), static_cast<std::streamsize>(bytes.size()));
  offset_ += static_cast<std::uint64_t>(in_.gcount());
  if (in_.fail()) {
    throw ReplayError(
        Kind::kTruncated,
        fmt::format("it is truncated: it ends after {} bytes, before the match's result", offset_));
  }
}

void FileReader::fail_as_damaged(std::string_view what) const {
  throw ReplayError(Kind::kDamaged,
                    fmt::format("it is damaged: the section at byte {} {}", section_offset_, what));
}

}  // namespace tw::recording
