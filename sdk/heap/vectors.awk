# Debian's wasm2c knows no SIMD. This rewrites a module's text so that a vector is an externref, which wasm2c
# passes around without looking, and each vector instruction is a call. For each call it writes a macro to the
# file named by `macros`, which does the work with SIMDe.

function define(text, id,    word, count, shape, op, scalar, offset, lanes, i, takes, gives, given, bits) {
  count = split(text, word, " ")
  shape = substr(word[1], 1, index(word[1], ".") - 1)
  op = substr(word[1], index(word[1], ".") + 1)
  scalar = shape ~ /^(f|i64)/ ? substr(shape, 1, 3) : "i32"
  offset = 0
  for (i = 2; i <= count; ++i) {
    if (word[i] ~ /^offset=/) offset = substr(word[i], 8)
    if (word[i] ~ /^[0-9]/) lanes = lanes ", " word[i]
  }

  takes = V " " V
  gives = V
  if (op ~ /^(abs|neg|not|sqrt|ceil|floor|trunc|nearest|popcnt|extend|extadd|convert|demote|promote)/) takes = V
  if (op ~ /^(any_true|all_true|bitmask)/) { takes = V; gives = "i32" }
  if (op ~ /^extract/) { takes = V; gives = scalar }
  if (op ~ /^replace/) takes = V " " scalar
  if (op ~ /^sh[lr]/) takes = V " i32"
  if (op == "splat") takes = scalar
  if (op == "bitselect") takes = V " " V " " V
  if (op ~ /^load/) takes = op ~ /lane/ ? "i32 " V : "i32"
  if (op ~ /^store/) { takes = "i32 " V; gives = "" }
  if (op == "const") { takes = ""; shape = "i32x4"; op = "make"; lanes = substr(lanes, 3) }
  given = substr("a, b, c", 1, 3 * split(takes, word, " ") - 2)
  printf "#define VECTOR_%d(%s) ", id, given >macros

  if (op ~ /^(load|store)/) {
    bits = op ~ /x/ ? 64 : match(op, /[0-9]+/) ? substr(op, RSTART, RLENGTH) : 128
    sub(/a/, (op ~ /^load/ ? "to_load" : "to_store") "((uint64_t)a + " offset ", " bits / 8 ")", given)
    if (op ~ /x/) shape = op ~ /8x8/ ? "i16x8" : op ~ /16x4/ ? "i32x4" : "i64x2"
  }
  if (op ~ /^replace/) { given = "a" lanes; lanes = ", b" }
  # The intrinsics say "unsigned" in their shapes.
  if (op ~ /_u(_zero)?$/) { sub(/^i/, "u", shape); if (op !~ /^narrow/) sub(/_i/, "_u", op) }
  sub(/_[su]_zero$/, "_zero", op)
  sub(/_[su]$/, "", op)
  printf "simde_wasm_%s_%s(%s%s)\n", shape, op, given, lanes >macros
  stubs = stubs sprintf("(func $vector_%d (param %s) (result %s) unreachable)\n", id, takes, gives)
}

BEGIN { V = "externref" }

NR > 1 { print held }

$1 ~ /^(v128|[if][0-9]+x[0-9]+)\./ {
  match($0, /[^ ][^)]*/)
  instruction = substr($0, RSTART, RLENGTH)
  rest = substr($0, RSTART + RLENGTH)
  if (!(instruction in ids)) define(instruction, ids[instruction] = ++last_id)
  $0 = "call $vector_" ids[instruction] rest
}

$1 != "(data" { gsub(/ v128/, " " V) }

{ held = $0 }

END { print substr(held, 1, length(held) - 1) "\n" stubs ")" }
