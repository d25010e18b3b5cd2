// Replaces the mesh's secret and the backend's token, a step at a time, as docs/operations.md says to.
#pragma once

#include "audit/live/backend.h"
#include "audit/live/mesh.h"

namespace audit {

class Rotation {
 public:
  Rotation(Mesh& mesh, Api& api, const Backend& backend, Record& record);

  // Publishes the next step, if it is due. Any relay may be in a fault meanwhile.
  void advance();
  // Call it between steps, when every relay has been up for a while. It asks each how the last step went.
  void confirm();
  bool is_done() const { return confirmed_ == Keys::kOldRemoved; }

 private:
  Mesh& mesh_;
  Api& api_;
  const Backend& backend_;
  Record& record_;
  Keys published_ = Keys::kOld;
  Keys confirmed_ = Keys::kOld;
  Time confirmed_at_{};
};

}  // namespace audit
