// What both ends need to judge the fields of an opening handshake.
#pragma once

#include <map>
#include <string>

#include "base/bytes.h"

namespace tw::websocket {

class Fields {
 public:
  /// A repeated field becomes a list.
  void add(std::string_view name, std::string_view value);

  /// These take names and words in lower case.
  [[nodiscard]] bool has(const std::string& name) const { return values_.contains(name); }
  /// Empty if there is none.
  [[nodiscard]] std::string operator[](const std::string& name) const;
  [[nodiscard]] bool lists(const std::string& name, std::string_view word) const;

  [[nodiscard]] bool upgrade() const {
    return lists("upgrade", "websocket") && lists("connection", "upgrade");
  }

 private:
  std::map<std::string, std::string> values_;
};

/// A Sec-WebSocket-Key.
std::string fresh_key();
bool is_key(std::string_view text);

}  // namespace tw::websocket
