#include "store/tails_table.h"

#include <xxhash.h>

namespace tw {
namespace {

std::int64_t checksum_of(ByteView piece) {
  return static_cast<std::int64_t>(XXH3_64bits(piece.data(), piece.size()));
}

}  // namespace

std::optional<recording::Piece> TailsTable::piece_in(ByteView bytes, std::int64_t checksum) {
  return checksum_of(bytes) == checksum ? decode<recording::Piece>(bytes) : std::nullopt;
}

bool TailsTable::exists() {
  return database_.integer("SELECT count(*) FROM sqlite_schema WHERE name = 'tails'") != 0;
}

void TailsTable::add(const std::vector<recording::Piece>& tail) {
  if (!tail.empty() && !exists()) {
    database_.run_script(
        "CREATE TABLE tails(id BLOB NOT NULL, checksum INTEGER NOT NULL, piece BLOB NOT NULL, "
        "UNIQUE(id, checksum))");
  }
  for (const recording::Piece& piece : tail) {
    const Bytes bytes = encode(piece);
    database_.run("INSERT OR IGNORE INTO tails VALUES(?, ?, ?)", ByteView(piece.label.match.bytes),
                  checksum_of(bytes), ByteView(bytes));
  }
}

std::vector<recording::Piece> TailsTable::list() {
  std::vector<recording::Piece> found;
  if (!exists()) return found;
  for (sqlite::Rows rows = database_.query("SELECT checksum, piece FROM tails"); rows.next();) {
    if (std::optional<recording::Piece> piece = piece_in(rows.blob(1), rows.integer(0)))
      found.push_back(*std::move(piece));
  }
  std::ranges::sort(found, {}, &recording::Piece::label);
  return found;
}

store::Done TailsTable::drop(const MatchId& match) {
  if (exists()) database_.run("DELETE FROM tails WHERE id = ?", ByteView(match.bytes));
  return {};
}

}  // namespace tw
