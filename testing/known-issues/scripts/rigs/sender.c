// A fast leader and sender, which shares no code with the product.
#define _GNU_SOURCE
#define OPENSSL_SUPPRESS_DEPRECATED
#include <arpa/inet.h>
#include <immintrin.h>
#include <openssl/sha.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>
typedef uint8_t u8;
typedef uint32_t u32;
typedef uint64_t u64;
typedef uint16_t u16;
int sodium_init(void);
int crypto_sign_detached(u8 *, unsigned long long *, const u8 *, unsigned long long, const u8 *);
int crypto_sign_seed_keypair(u8 *, u8 *, const u8 *);
#define W 1228
static u8 EXP[512], LOG[256], TL[256][32];

static u8 mul(u8 a, u8 b) { return a && b ? EXP[LOG[a] + LOG[b]] : 0; }

__attribute__((constructor)) static void init(void) {
  if (sodium_init() < 0)
    abort();
  int x = 1;
  for (int i = 0; i < 255; i++) {
    EXP[i] = EXP[i + 255] = x;
    LOG[x] = i;
    x = x << 1 ^ (x & 0x80 ? 0x11d : 0);
  }
  for (int c = 0; c < 256; c++)
    for (int i = 0; i < 16; i++) {
      TL[c][i] = mul(c, i);
      TL[c][16 + i] = mul(c, i << 4);
    }
}

void keypair(u8 *pk, u8 *sk, const u8 *seed) { crypto_sign_seed_keypair(pk, sk, seed); }

static u64 mix(u64 s) {
  u64 x = s + 0x9e3779b97f4a7c15;
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}

static u64 rnd(u64 *s) { return mix(*s += 0x1234567); }

static double uni(u64 *s) { return (rnd(s) >> 11) / 9007199254740992.0; }

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  return t.tv_sec + t.tv_nsec * 1e-9;
}

static void until(double t) {
  double d = t - now();
  if (d > 0) {
    struct timespec s = {d, (d - (long)d) * 1e9};
    nanosleep(&s, 0);
  }
}

static void hash(u8 *o, const char *p, const u8 *a, int n, const u8 *b, int m) {
  SHA256_CTX c;
  SHA256_Init(&c);
  SHA256_Update(&c, p, 26);
  SHA256_Update(&c, a, n);
  if (m)
    SHA256_Update(&c, b, m);
  SHA256_Final(o, &c);
}

static __thread u8 C[67][67];
static __thread int ck, cm;

// bad: corrupt the last parity shard before hashing
void make_set(const u8 *sk, u64 slot, u32 start, u32 fp, int k, int m, const u8 *chained, int poff,
              int flags, u64 seed, int bad, u8 *out, u8 *root, u8 *sha) {
  int n = k + m, h = 0;
  while (1 << h < n)
    h++;
  int room = 1203 - 88 - 32 - 20 * h, sh = room + 24;
  SHA256_CTX pc;
  SHA256_Init(&pc);
  for (int i = 0; i < n; i++) {
    u8 *f = out + i * W;
    f[64] = (i < k ? 0x90 : 0x60) | h;
    memcpy(f + 65, &slot, 8);
    u32 ix = i < k ? start + i : fp + i - k;
    memcpy(f + 73, &ix, 4);
    u16 v = 4242;
    memcpy(f + 77, &v, 2);
    memcpy(f + 79, &start, 4);
    if (i < k) {
      u16 p = poff, s = 88 + room;
      memcpy(f + 83, &p, 2);
      f[85] = i == k - 1 ? flags : 0;
      memcpy(f + 86, &s, 2);
      for (int b = 0; b < room; b += 8) {
        u64 r = rnd(&seed);
        memcpy(f + 88 + b, &r, 8);
      }
      SHA256_Update(&pc, f + 88, room);
    } else {
      u16 t[3] = {k, m, i - k};
      memcpy(f + 83, t, 6);
    }
  }
  SHA256_Final(sha, &pc);
  if (ck != k || cm != m) {
    ck = k;
    cm = m;
    int w[67];
    for (int i = 0; i < k; i++) {
      w[i] = 0;
      for (int j = 0; j < k; j++)
        if (j != i)
          w[i] += LOG[i ^ j];
    }
    for (int x = k; x < n; x++) {
      int s = 0;
      for (int j = 0; j < k; j++)
        s += LOG[x ^ j];
      for (int i = 0; i < k; i++)
        C[x - k][i] = EXP[((s - LOG[x ^ i] - w[i]) % 255 + 255) % 255];
    }
  }
  __m256i lo = _mm256_set1_epi8(15);
  for (int j = 0; j < m; j++) {
    u8 t[1280];
    for (int b = 0; b < sh; b += 128) {
      __m256i a[4] = {0};
      for (int i = 0; i < k; i++) {
        __m256i L = _mm256_broadcastsi128_si256(_mm_loadu_si128((void *)TL[C[j][i]])),
                H = _mm256_broadcastsi128_si256(_mm_loadu_si128((void *)(TL[C[j][i]] + 16)));
        for (int q = 0; q < 4; q++) {
          __m256i d = _mm256_loadu_si256((void *)(out + i * W + 64 + b + 32 * q));
          a[q] ^=
              _mm256_shuffle_epi8(L, d & lo) ^ _mm256_shuffle_epi8(H, _mm256_srli_epi16(d, 4) & lo);
        }
      }
      memcpy(t + b, a, 128);
    }
    memcpy(out + (k + j) * W + 89, t, sh);
  }
  if (bad)
    out[(n - 1) * W + 200] ^= 1;
  u8 T[300][32];
  int off[10], cnt[10];
  off[0] = 0;
  cnt[0] = n;
  for (int i = 0; i < n; i++) {
    u8 *f = out + i * W;
    int e = (i < k ? 64 : 89) + sh;
    memcpy(f + e, chained, 32);
    hash(T[i], "\0SOLANA_MERKLE_SHREDS_LEAF", f + 64, e + 32 - 64, 0, 0);
  }
  for (int l = 0; l < h; l++) {
    off[l + 1] = off[l] + cnt[l];
    cnt[l + 1] = (cnt[l] + 1) / 2;
    for (int i = 0; i < cnt[l + 1]; i++) {
      int b = 2 * i + 1 < cnt[l] ? 2 * i + 1 : 2 * i;
      hash(T[off[l + 1] + i], "\1SOLANA_MERKLE_SHREDS_NODE", T[off[l] + 2 * i], 20, T[off[l] + b],
           20);
    }
  }
  memcpy(root, T[off[h]], 32);
  u8 sig[64];
  crypto_sign_detached(sig, 0, root, 32, sk);
  for (int i = 0; i < n; i++) {
    u8 *f = out + i * W;
    memcpy(f, sig, 64);
    u8 *p = f + (i < k ? 64 : 89) + sh + 32;
    for (int l = 0; l < h; l++) {
      int s = (i >> l) ^ 1;
      if (s >= cnt[l])
        s = cnt[l] - 1;
      memcpy(p + 20 * l, T[off[l] + s], 20);
    }
  }
}

// m < 0: each set draws m from 1..-m. n chained sets; keeps `keep` fragments of each, from position
// `from`. Returns fragments written.
long make_sets(const u8 *sk, u64 slot, int n, int k, int m, int first, int stride, int pstride,
               const u8 *chained, int poff, int end, u64 seed, int bad, int from, int keep, u8 *out,
               u8 *roots, u8 *shas) {
  static __thread u8 tmp[135 * W];
  for (int s = 0; s < n; s++) {
    int all = keep == k + m;
    make_set(sk, slot, first + s * stride, s * pstride, k,
             m < 0 ? 1 + mix(seed * 7919 + s) % -m : m, s ? roots + 32 * (s - 1) : chained, poff,
             end && s == n - 1 ? 0xC0 : 0, mix(mix(seed) ^ s), bad,
             all ? out + (long)s * keep * W : tmp, roots + 32 * s, shas + 32 * s);
    if (!all)
      memcpy(out + (long)s * keep * W, tmp + from * W, keep * W);
  }
  return (long)n * keep;
}

static int flen(const u8 *f) { return (f[64] & 0xc0) == 0x80 ? 1203 : 1228; }

int tree_v = 3;

static u64 rev8(u8 p) {
  u64 r = 0;
  for (int i = 0; i < 8; i++)
    if (p >> i & 1)
      r |= 1ull << (63 - i);
  return r;
}

int hop(const u8 *f, const u64 *ends, int nn) {
  u64 slot;
  u32 ix, st;
  u16 k, j;
  memcpy(&slot, f + 65, 8);
  memcpy(&ix, f + 73, 4);
  memcpy(&st, f + 79, 4);
  memcpy(&k, f + 83, 2);
  memcpy(&j, f + 87, 2);
  u64 p = mix(mix(slot) ^ ((u64)st << 8 | (flen(f) == 1203 ? ix - st : k + j))) % (1ull << 48);
  if (tree_v == 3) {
    u64 run = (st < 1024 ? st : 1024) / 32 + (st > 1024 ? st - 1024 : 0) / 128;
    p = (mix(slot) + (39ull << 58 | 0x9e3779b97f4a7c15ull >> 6) * run +
         rev8(flen(f) == 1203 ? ix - st : k + j)) >>
        16;
  }
  int i = 0;
  while (i < nn - 1 && ends[i] <= p)
    i++;
  return i;
}

typedef struct {
  int fd, n;
  struct mmsghdr m[64];
  struct iovec v[64];
  struct sockaddr_in a[64];
} Q;

static void flush(Q *q) {
  for (int d = 0; d < q->n;) {
    int r = sendmmsg(q->fd, q->m + d, q->n - d, 0);
    d += r > 0 ? r : 1;
  }
  q->n = 0;
}

static __thread int fixed_len;

static void put(Q *q, const u8 *f, int port) {
  int i = q->n++;
  q->v[i] = (struct iovec){(void *)f, fixed_len ? fixed_len : flen(f)};
  q->a[i] = (struct sockaddr_in){AF_INET, htons(port), {htonl(0x7f000001)}};
  q->m[i].msg_hdr = (struct msghdr){&q->a[i], sizeof q->a[i], &q->v[i], 1};
  if (q->n == 64)
    flush(q);
}

static void out_to(Q *q, const u8 *f, const int *ports, int np, const u64 *ends) {
  if (ends) {
    int p = ports[hop(f, ends, np)];
    if (p)
      put(q, f, p);
  } else
    for (int p = 0; p < np; p++)
      put(q, f, ports[p]);
}

typedef struct {
  float t;
  u32 i;
} E;

static int cmp(const void *a, const void *b) {
  float x = ((E *)a)->t, y = ((E *)b)->t;
  return (x > y) - (x < y);
}

// weather: 10% lost in runs of two (each set keeps k), duplicates to 1.2 a fragment, 5% delayed up
// to 100 ms. ends: send each fragment to its first relay only. kth[s]: just before the send of set
// s's k-th position.
double send_block(const u8 *buf, int ns, int k, int per, const int *ports, int np, const u64 *ends,
                  double t0, double dur, int weather, u64 seed, double *kth) {
  long N = (long)ns * per, c = 0;
  E *e = malloc(sizeof(E) * N * 2);
  u8 *seen = calloc(N, 1), *got = calloc(ns, 1);
  int lost = 0;
  for (int s = 0; s < ns; s++) {
    int spare = per - k;
    for (int p = 0; p < per; p++) {
      long i = (long)s * per + p;
      if (weather) {
        lost = uni(&seed) < (lost ? .5 : .0556);
        if (lost && spare > 0) {
          spare--;
          continue;
        }
      }
      for (int d = 0; d < 1 + (weather && uni(&seed) < .338); d++)
        e[c++] = (E){dur * i / N + (weather && uni(&seed) < .05 ? .1 * uni(&seed) : 0), i};
    }
  }
  qsort(e, c, sizeof(E), cmp);
  Q q = {socket(AF_INET, SOCK_DGRAM, 0)};
  double lag = 0;
  for (long j = 0; j < c;) {
    until(t0 + e[j].t + .0001);
    double t = now();
    if (t - t0 - e[j].t > lag)
      lag = t - t0 - e[j].t;
    for (int b = 0; b < 32 && j < c && t0 + e[j].t <= t; b++, j++) {
      u32 i = e[j].i;
      if (!seen[i]) {
        seen[i] = 1;
        if (++got[i / per] == k)
          kth[i / per] = t;
      }
      out_to(&q, buf + (long)i * W, ports, np, ends);
    }
    flush(&q);
  }
  close(q.fd);
  free(e);
  free(seen);
  free(got);
  return lag;
}

// Sends `total` packets, cycling over n fragments, at `rate` a second.
void blast(const u8 *buf, long n, long total, const int *ports, int np, const u64 *ends, double t0,
           double rate) {
  Q q = {socket(AF_INET, SOCK_DGRAM, 0)};
  for (long j = 0; j < total;) {
    until(t0 + j / rate + .0001);
    double t = now();
    for (int b = 0; b < 32 && j < total && t0 + j / rate <= t; b++, j++)
      out_to(&q, buf + j % n * W, ports, np, ends);
    flush(&q);
  }
  close(q.fd);
}

typedef struct {
  // So many fragments share a set, each at a position of its own. So many groups share a signature.
  int group, repeats;
  // They name one of `slots` slots, from so far after the tip on.
  int first, slots;
  // Whether the signatures' first bytes differ, by which the kernel picks a socket.
  int varies;
  int seed;
} Forger;

// Well-formed fragments with a real signature of something else, each with a root of its own.
void forge(const u8 *model, const int *ports, int np, double genesis, double t0, double t1,
           double rate, const Forger *how) {
  Q q = {socket(AF_INET, SOCK_DGRAM, 0)};
  u64 s = (u64)t0 + ((u64)how->seed << 40), slot = 0, r = 0;
  u32 set = 0;
  static __thread u8 b[32][W + 64];
  for (long j = 0; t0 + j / rate < t1;) {
    until(t0 + j / rate + .0002);
    double t = now();
    for (int i = 0; i < 32 && t0 + j / rate <= t; i++, j++) {
      long nth = j % (how->group * how->repeats);
      if (!nth) {
        slot = (t - genesis) / .4 + how->first + rnd(&s) % how->slots;
        r = rnd(&s);
        set = rnd(&s) % 65000;
      }
      u8 *f = b[i];
      u32 ix = set + nth % how->group;
      u64 payload = r + nth;
      memcpy(f, model, W);
      memcpy(f + 65, &slot, 8);
      memcpy(f + 73, &ix, 4);
      memcpy(f + 79, &set, 4);
      memcpy(f + 100, &payload, 8);
      memcpy(f + 32, &r, 8);
      if (how->varies)
        memcpy(f, &r, 2);
      out_to(&q, f, ports, np, 0);
    }
    flush(&q);
  }
  close(q.fd);
}

// Lone forgeries over the whole window.
void bogus(const u8 *model, const int *ports, int np, double genesis, double t0, double t1,
           double rate, int len) {
  fixed_len = len;
  forge(model, ports, np, genesis, t0, t1, rate, &(Forger){1, 1, -148, 163});
}

// Sends fragment idx[j] at t0+t[j], and writes back when it really left.
void send_plan(const u8 *buf, const int *idx, double *t, long n, const int *ports, int np,
               const u64 *ends, double t0) {
  Q q = {socket(AF_INET, SOCK_DGRAM, 0)};
  for (long j = 0; j < n;) {
    until(t0 + t[j]);
    double x = now();
    long a = j;
    for (int b = 0; b < 32 && j < n && t0 + t[j] <= x; b++, j++)
      out_to(&q, buf + (long)idx[j] * W, ports, np, ends);
    flush(&q);
    for (; a < j; a++)
      t[a] = x;
  }
  close(q.fd);
}

// Notes the time and header of each datagram on `fd`, until t1: 32 bytes each.
long sink(int fd, double t1, u8 *out, long most) {
  struct timeval tv = {0, 100000};
  setsockopt(fd, SOL_SOCKET, SO_RCVTIMEO, &tv, sizeof tv);
  long n = 0;
  u8 b[2048];
  while (now() < t1) {
    long r = recv(fd, b, sizeof b, 0);
    if (r > 1000 && n < most) {
      double t = now();
      memcpy(out + 32 * n, &t, 8);
      memcpy(out + 32 * n + 8, b + 64, 24);
      n++;
    }
  }
  return n;
}
#ifdef STAMP
// Stamps each line with its time of arrival, and puts each cursor's length in its place.
// With a socket's path: the cheapest consumer there can be. It subscribes over bare HTTP/2, and
// prints each event's numbers.
static u64 var(u8 **p) {
  u64 v = 0;
  for (int s = 0;; s += 7) {
    u8 b = *(*p)++;
    v |= (u64)(b & 127) << s;
    if (b < 128)
      return v;
  }
}

static void fields(u8 *p, u8 *e, u64 *v, u8 **at) {
  while (p < e) {
    u64 t = var(&p), x = var(&p);
    if (t >> 3 < 16) {
      v[t >> 3] = x;
      at[t >> 3] = p;
    }
    if ((t & 7) == 2)
      p += x;
  }
}

static void frame(int fd, int kind, int flags, int id, const void *b, int n) {
  u8 h[300] = {0, n >> 8, n, kind, flags, 0, 0, 0, id};
  memcpy(h + 9, b, n);
  if (write(fd, h, 9 + n) < 0)
    exit(1);
}

static int bare(const char *path) {
  int fd = socket(AF_UNIX, SOCK_STREAM, 0);
  struct sockaddr_un a = {AF_UNIX};
  strcpy(a.sun_path, path);
  if (connect(fd, (void *)&a, sizeof a) || write(fd, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", 24) < 0)
    return 1;
  frame(fd, 4, 0, 0, "\0\4\x40\0\0\0\0\5\0\x10\0\0", 12);
  frame(fd, 8, 0, 0, "\x40\0\0\0", 4);
  static const char h[] = "\x83\x86\x04\x1d/keelway.v1.Keelway/Subscribe\x01\x01l\x0f\x10\x10"
                          "application/grpc";
  frame(fd, 1, 4, 1, h, sizeof h - 1);
  frame(fd, 0, 1, 1, "\0\0\0\0\2\x0a\0", 7);
  FILE *in = fdopen(fd, "r");
  setvbuf(in, 0, _IOFBF, 1 << 18);
  static u8 m[1 << 25];
  long have = 0;
  u32 used = 0;
  u8 f[9];
  while (fread(f, 9, 1, in)) {
    long n = f[0] << 16 | f[1] << 8 | f[2];
    if (n && !fread(m + have, n, 1, in))
      break;
    if (f[3] == 4 && !f[4])
      frame(fd, 4, 1, 0, "", 0);
    if (f[3])
      continue;
    have += n;
    if ((used += n) > 1 << 26) {
      u32 w = htonl(used);
      frame(fd, 8, 0, 0, &w, 4);
      frame(fd, 8, 0, 1, &w, 4);
      used = 0;
    }
    for (long z; have >= 5 && have >= (z = 5 + ntohl(*(u32 *)(m + 1)));
         memmove(m, m + z, have -= z)) {
      double t = now();
      for (u8 *p = m + 5; p < m + z;) {
        u64 tag = var(&p), x = var(&p);
        if (tag == 10) {
          u64 v[16] = {0}, w[16] = {0};
          u8 *at[16] = {0}, *to[16];
          fields(p, p + x, v, at);
          int k = 4;
          while (k < 11 && !at[k])
            k++;
          fields(at[k], at[k] + v[k], w, to);
          static const char *N[] = {"range", "block",    "abandoned", "conflict",
                                    "drop",  "overload", "restart",   "gap"};
          printf("%.6f {\"seq\":%lu,\"cursor\":%lu,\"event\":\"%s\",\"proof\":0,", t, v[1], v[3],
                 N[k - 4]);
          printf(k == 9    ? "\"lost_at_socket\":%lu,\"turned_away\":%lu}\n"
                 : k == 11 ? "\"first_slot\":%lu,\"last_slot\":%lu}\n"
                           : "\"slot\":%lu,\"start\":%lu,\"end\":%lu}\n",
                 w[1], w[2], w[3]);
        }
        if ((tag & 7) == 2)
          p += x;
      }
      fflush(stdout);
    }
  }
  return 0;
}

int main(int argc, char **argv) {
  if (argc > 1)
    return bare(argv[1]);
  static char b[1 << 22];
  long have = 0, r;
  while ((r = read(0, b + have, sizeof b - have)) > 0) {
    have += r;
    double t = now();
    char *p = b, *e;
    while ((e = memchr(p, '\n', b + have - p))) {
      char *c = memmem(p, e - p, "\"cursor\":\"", 10), *z = c ? memchr(c + 10, '"', e - c - 10) : 0;
      printf("%.6f ", t);
      if (z) {
        fwrite(p, 1, c + 9 - p, stdout);
        printf("%ld", z - c - 10);
        fwrite(z + 1, 1, e - z, stdout);
      } else
        fwrite(p, 1, e + 1 - p, stdout);
      p = e + 1;
    }
    fflush(stdout);
    have -= p - b;
    memmove(b, p, have);
  }
}
#endif
