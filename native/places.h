/* Lets C use the attributes of a fixed set of Python objects. The includer defines OWNERS and ATTRIBUTES, and has `it`.
 *
 * With cold caches, looking an attribute up by name costs as much in C as in Python. So each one that is a slot is
 * found once, and is then used in place. Any other is looked up every time, which is only slower.
 */
#include "calls.h"

#define AS_OWNER(name) OWNER_##name,
#define AS_NAME(name) #name,
#define AS_PLACE(owner, name) owner##_##name,
#define AS_PATH(owner, name) {OWNER_##owner, #name},
enum { OWNERS(AS_OWNER) OWNER_COUNT };
enum { ATTRIBUTES(AS_PLACE) PLACE_COUNT };

typedef struct {
    void *at;
    int type;               /* of the slot, or -1 */
    PyObject *owner, *name; /* The owner is borrowed. */
} Attribute;

static PyObject *get_at(const Attribute *place) {
    if (place->type == T_OBJECT_EX && *(PyObject **)place->at) return Py_NewRef(*(PyObject **)place->at);
    return FAILED ? NULL : PyObject_GetAttr(place->owner, place->name);
}

static double number_at(const Attribute *place) {
    if (place->type == T_LONG || place->type == T_LONGLONG) return *(int64_t *)place->at;
    return place->type == T_DOUBLE ? *(double *)place->at : number_of(get_at(place));
}

static bool truth_at(const Attribute *it) { return it->type == T_BOOL ? *(char *)it->at : truth_of(get_at(it)); }

static void put_at(const Attribute *place, PyObject *value) {
    HELD held = value;
    if (!value || FAILED) return;
    if (place->type != T_OBJECT_EX) PyObject_SetAttr(place->owner, place->name, value);
    else held = *(PyObject **)place->at, *(PyObject **)place->at = value;
}

static void find_places(Attribute *places, PyObject **owners, PyObject *owners_by_name) {
    static const char *names[] = {OWNERS(AS_NAME)};
    static const struct { int owner; const char *name; } paths[] = {ATTRIBUTES(AS_PATH)};
    for (int at = 0; at < OWNER_COUNT && !FAILED; at++)
        Py_XSETREF(owners[at], PyMapping_GetItemString(owners_by_name, names[at]));
    for (int at = 0; at < PLACE_COUNT && !FAILED; at++) {
        PyObject *owner = places[at].owner = owners[paths[at].owner];
        Py_XSETREF(places[at].name, PyUnicode_InternFromString(paths[at].name));
        HELD present = attribute(owner, places[at].name);
        HELD slot = present ? attribute((PyObject *)Py_TYPE(owner), places[at].name) : NULL;
        if (present) PyErr_Clear();
        bool is_slot = slot && Py_IS_TYPE(slot, &PyMemberDescr_Type);
        places[at].type = is_slot ? ((PyMemberDescrObject *)slot)->d_member->type : -1;
        places[at].at = is_slot ? (char *)owner + ((PyMemberDescrObject *)slot)->d_member->offset : NULL;
    }
}

#define OWNER(name) it->owners[OWNER_##name]
#define GET(owner, name) get_at(it->places + owner##_##name)
#define NUMBER(owner, name) number_at(it->places + owner##_##name)
#define IS(owner, name) truth_at(it->places + owner##_##name)
#define PUT(owner, name, value) put_at(it->places + owner##_##name, value)
#define SET(owner, name, object) PUT(owner, name, Py_XNewRef(object))

/* These end the includer's file. It has defined the struct `Self`, its `members`, `_bind`, and METHODS, each of which has
 * a name, a count of arguments `a`, and an expression for its result. */
#define VOID(call) (call, Py_NewRef(Py_None))
#define DEFINED(name, count, call) static PyObject *method_##name(Self *it, PyObject *const *a, Py_ssize_t given) { \
    HELD result = given == count && it->places[PLACE_COUNT - 1].owner ? call : (malformed(), NULL); \
    return FAILED ? NULL : Py_NewRef(result); }
#define LISTED(name, ...) {#name, (PyCFunction)(void (*)(void))method_##name, METH_FASTCALL},
#define PLACED_TYPE(Name, type) METHODS(DEFINED) \
    static int traverse(Self *it, visitproc visit, void *arg) { \
        for (int at = 0; at < OWNER_COUNT; at++) Py_VISIT(it->owners[at]); \
        return 0; } \
    static void release(Self *it) { \
        PyObject_GC_UnTrack(it); \
        for (int at = 0; at < OWNER_COUNT; at++) Py_XDECREF(it->owners[at]); \
        for (int at = 0; at < PLACE_COUNT; at++) Py_XDECREF(it->places[at].name); \
        Py_TYPE(it)->tp_free(it); } \
    PyTypeObject type = BASE(Name, members, METHODS(LISTED) METHOD(_bind, METH_O))
