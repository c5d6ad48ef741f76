"""A type as data, by which the cluster checks what Redis clients and imports write. The library's `ValueType` reads it.

Whatever fits a description must be readable by the type. So a part with rules that it cannot state is "checked".
"""

import enum
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace
from types import SimpleNamespace
from typing import Any, get_type_hints

import msgspec
from msgspec import inspect

from ._models import is_model

_UNKNOWN = {"checked": "any"}
# Equal to that, but for a part that was looked at, and did not say what it is.
_HIDDEN = {**_UNKNOWN}
_SCALARS = {
    inspect.AnyType: "any",
    inspect.NoneType: "null",
    inspect.BoolType: "bool",
    inspect.FloatType: "float",
    inspect.StrType: "text",
    inspect.BytesType: "bytes",
    inspect.ByteArrayType: "bytes",
    inspect.DateType: "date",
    inspect.UUIDType: "uuid",
    inspect.DecimalType: "decimal",
    inspect.TimeType: {"checked": "text"},
    inspect.TimeDeltaType: {"checked": "duration"},
}
_BOUNDS = "ge", "gt", "le", "lt"
_OTHER_RULES = "multiple_of", "min_length", "max_length", "pattern"
# The same, by their names in Pydantic's schemas.
_PYDANTICS_SCALARS = {
    **{name: name for name in ("any", "bool", "float", "bytes", "date", "uuid", "decimal")},
    "none": "null",
    "str": "text",
    "json": {"checked": "text"},
    "time": _SCALARS[inspect.TimeType],
    "timedelta": _SCALARS[inspect.TimeDeltaType],
}
# What a part of such a schema may say, if it is not to be checked. Each is described, or changes no value.
_HARMLESS = {"type", "ref", "metadata", "schema", "cls", "config", "fields", "frozen", "computed_fields"}
_HARMLESS |= {
    "items_schema",
    "keys_schema",
    "values_schema",
    "variadic_item_index",
    "choices",
    "discriminator",
}
_HARMLESS |= {"members", "sub_type", "expected", "tz_constraint", "microseconds_precision", "root_model"}
_HARMLESS |= {
    "default",
    "default_factory",
    "default_factory_takes_data",
    "required",
    "total",
    "generic_origin",
}
_HARMLESS |= {
    "name",
    "model_name",
    "dataclass_name",
    "cls_name",
    "slots",
    "kw_only",
    "init",
    "extra_behavior",
}
_HARMLESS |= {"validation_alias", "serialization_alias", "from_attributes", "title", "extra_fields_behavior"}
_HARMLESS |= {"populate_by_name", "validate_by_name", "validate_by_alias", "serialize_by_alias"}
# How each is stored. Of two in a union that are stored alike, Pydantic may take the one that did not write it.
_PYDANTICS_KINDS = {
    **dict.fromkeys(("str", "bytes", "enum", "date", "datetime", "uuid", "time", "timedelta"), "text"),
    "decimal": "text",
    **dict.fromkeys(("list", "set", "frozenset", "tuple", "named-tuple"), "list"),
    **dict.fromkeys(("dict", "model", "dataclass", "typed-dict"), "map"),
    **{name: name for name in ("none", "bool", "int", "float", "literal")},
}
# After so many fields no further record is begun, since records that hold each other have no end of paths.
_MOST_FIELDS, _DEEPEST = 500, 16


def describe(kind: Any, *, is_key: bool = False, indexed: Iterable[str] = ()) -> Any:
    """The fields with the paths in `indexed` are described wherever they lie, since that decides their order."""
    return _Describer(is_key).of_annotation(kind, _Place((), tuple(tuple(it.split(".")) for it in indexed)))


@dataclass(frozen=True)
class _Place:
    # The classes or schemas that it lies within, since the last step of an indexed path.
    outer: tuple[Any, ...]
    # What is left of the indexed paths that lead here.
    paths: tuple[tuple[str, ...], ...]

    def within(self, part: object) -> "_Place":
        return replace(self, outer=(*self.outer, part))

    def at(self, name: str | None) -> "_Place":
        """Of a field, or with `None` of any value of a map."""
        paths = tuple(it[1:] for it in self.paths if it and name in (None, it[0]))
        return _Place(() if paths else self.outer, paths)


class _Describer:
    def __init__(self, is_key: bool) -> None:
        self._is_key, self._fields = is_key, 0

    def of_annotation(self, annotation: Any, place: _Place) -> Any:
        try:
            return self.of(inspect.type_info(annotation), place)
        except (TypeError, NameError):
            # It names a class that is not defined yet, or one that no value could be stored as.
            return _HIDDEN

    def takes_record(self, fields: int, place: _Place) -> bool:
        """A record is described with all its fields, or not at all."""
        has_room = self._fields < _MOST_FIELDS or bool(place.paths)
        self._fields += fields
        return has_room

    def of(self, kind: inspect.Type, place: _Place) -> Any:
        cls = getattr(kind, "cls", None)
        if len(place.outer) > _DEEPEST or (cls is not None and cls in place.outer):
            return _UNKNOWN
        described = self._unconstrained(kind, place.within(cls))
        rules = _OTHER_RULES if isinstance(kind, inspect.IntType) else (*_OTHER_RULES, *_BOUNDS)
        return _checked_if(any(getattr(kind, rule, None) is not None for rule in rules), described)

    def _unconstrained(self, kind: inspect.Type, place: _Place) -> Any:
        match kind:
            case inspect.Metadata():
                return self.of(kind.type, place)
            case inspect.IntType():
                return _integer(kind)
            case inspect.DateTimeType():
                return self.time(kind.tz)
            case inspect.EnumType():
                return _checked_if(issubclass(kind.cls, enum.Flag), _one_of(it.value for it in kind.cls))
            case inspect.LiteralType():
                return _one_of(kind.values)
            case inspect.UnionType():
                # A float would take an integer too.
                types = sorted(kind.types, key=lambda it: isinstance(it, inspect.FloatType))
                return {"either": [self.of(it, place) for it in types]}
            case inspect.SetType() | inspect.FrozenSetType():
                return {"set": _hashed(self.of(kind.item_type, place), "any")}
            case inspect.CollectionType():
                return {"list": self.of(kind.item_type, place)}
            case inspect.TupleType():
                return {"tuple": [self.of(it, place) for it in kind.item_types]}
            case inspect.NamedTupleType():
                return {"tuple": [self.of(it.type, place) for it in kind.fields]}
            case inspect.DictType():
                keys = _hashed(self.of(kind.key_type, place), "any")
                return {"map": [keys, self.of(kind.value_type, place.at(None))]}
            case inspect.StructType() if kind.array_like:
                return _UNKNOWN
            case inspect.StructType() | inspect.DataclassType() | inspect.TypedDictType():
                return self._record(kind, place)
            case inspect.CustomType() if is_model(kind.cls):
                return _ModelDescriber(self).of_model(kind.cls, place)
        return _SCALARS.get(type(kind), _HIDDEN)

    def time(self, has_zone: bool | None) -> Any:
        digits = [6] if self._is_key else [0, 6]
        return {"time": {"digits": digits, "has_zone": has_zone, "in_utc": self._is_key}}

    def _record(
        self,
        kind: inspect.StructType | inspect.DataclassType | inspect.TypedDictType,
        place: _Place,
    ) -> Any:
        if not self.takes_record(len(kind.fields), place):
            return _UNKNOWN
        fields = []
        for it in kind.fields:
            # A factory may give another default at each read.
            is_needed = it.required or it.default_factory is not msgspec.NODEFAULT
            of = self.of(it.type, place.at(it.encode_name))
            fields.append(_field(it.encode_name, of, is_needed, it.default))
        has_code = any(hasattr(kind.cls, it) for it in ("__post_init__", "__attrs_attrs__"))
        if isinstance(kind, inspect.StructType):
            has_code |= kind.cls.__struct_config__.omit_defaults
            if kind.tag_field is not None:
                fields.insert(0, _field(kind.tag_field, _one_of([kind.tag]), True, None))
        return _checked_if(has_code or hasattr(kind.cls, "__pydantic_validator__"), {"record": fields})


def _is_nullable(schema: Any) -> bool:
    """Whether a schema of Pydantic's takes None, beneath its validators and its default."""
    is_wrapper = schema["type"].startswith(("function-", "default")) and "schema" in schema
    return _is_nullable(schema["schema"]) if is_wrapper else bool(schema["type"] == "nullable")


class _ModelDescriber:
    """Goes by the schema with which Pydantic validates, since that has every rule, however it was declared.

    Where a validator has taken the place of a field's type there, it goes by the field's annotation.
    """

    def __init__(self, whole: _Describer) -> None:
        self._whole = whole
        self._definitions: dict[str, Any] = {}

    def of_model(self, model: Any, place: _Place) -> Any:
        # It may name a class that was defined after it.
        model.model_rebuild(raise_errors=False, _parent_namespace_depth=0)
        return self._of(model.__pydantic_core_schema__, place) if model.__pydantic_complete__ else _UNKNOWN

    def _of(self, schema: Any, place: _Place) -> Any:
        schema = self._resolved(schema)
        if len(place.outer) > 3 * _DEEPEST or any(it is schema for it in place.outer):
            return _UNKNOWN
        said = {**schema, **schema.get("config", {})}
        rules = {name for name, it in said.items() if it is not None and it is not False} - _HARMLESS
        rules -= {"int": {*_BOUNDS}, "call": {"function", "arguments_schema"}}.get(schema["type"], set())
        rules |= {name for name in ("allow_inf_nan", "init") if said.get(name) is False}
        return _checked_if(bool(rules), self._unconstrained(schema, place.within(schema)))

    def _resolved(self, schema: Any) -> Any:
        if schema["type"] == "definitions":
            self._definitions |= {it["ref"]: it for it in schema["definitions"]}
            return self._resolved(schema["schema"])
        if schema["type"] == "definition-ref":
            found = self._resolved(self._definitions[schema["schema_ref"]])
            return {**found, "serialization": schema["serialization"]} if "serialization" in schema else found
        # A `Sequence` is a list, with code that is Pydantic's own.
        serializer = schema.get("serialization", {}).get("function")
        if getattr(serializer, "__name__", "") == "serialize_sequence_via_list":
            return schema.get("json_schema", schema)
        return schema

    def _unconstrained(self, schema: Any, place: _Place) -> Any:
        def part(name: str, place: _Place = place) -> Any:
            return self._of(schema[name], place) if name in schema else "any"

        serializer = schema.get("serialization", {})
        returned = serializer.get("return_schema", {}).get("type")
        if returned in ("int", "float") and not serializer.get("when_used", "").startswith("json"):
            number = self._of(serializer["return_schema"], place)
            passes_none = serializer.get("when_used") == "unless-none" and _is_nullable(schema)
            return {"either": ["null", number]} if passes_none else number
        match schema["type"]:
            # A validator that replaces a type leaves that to be written as before.
            case "any" | "function-plain" | "function-after" if "schema" in serializer:
                return self._of(serializer["schema"], place)
            case "any" if "serialization" in schema:
                return _HIDDEN
            case "chain":
                return self._of(schema["steps"][0], place)
            case "json-or-python":
                return part("json_schema")
            case "lax-or-strict":
                return part("lax_schema")
            case "int":
                return _integer(SimpleNamespace(**schema))
            case "datetime":
                zone = schema.get("tz_constraint")
                return _checked_if(
                    type(zone) is int, self._whole.time(None if zone is None else zone != "naive")
                )
            case "enum":
                members = schema["members"]
                return _checked_if(issubclass(schema["cls"], enum.Flag), _one_of(it.value for it in members))
            case "literal":
                return _one_of(it.value if isinstance(it, enum.Enum) else it for it in schema["expected"])
            case "nullable":
                return {"either": ["null", part("schema")]}
            case "union":
                choices = [self._resolved(it[0] if type(it) is tuple else it) for it in schema["choices"]]
                choices.sort(key=lambda it: it["type"] == "float")
                kinds = {_PYDANTICS_KINDS.get(it["type"]) for it in choices} - {None}
                # Another number may take a `Decimal`'s text too.
                forms = [_checked_if(it["type"] == "decimal", self._of(it, place)) for it in choices]
                return _checked_if(len(kinds) < len(choices), {"either": forms})
            case "tagged-union":
                either = {"either": [self._tagged(it, schema, place) for it in schema["choices"].values()]}
                return _checked_if(callable(schema["discriminator"]), either)
            case "list":
                return {"list": part("items_schema")}
            case "set" | "frozenset":
                # Pydantic writes a record as a dict.
                return {"set": _hashed(part("items_schema"), "any", "record")}
            case "tuple":
                items = [self._of(it, place) for it in schema["items_schema"]]
                if "variadic_item_index" not in schema:
                    return {"tuple": items}
                return {"list": items[0]} if len(items) == 1 else _UNKNOWN
            case "dict" | "ordered-dict":
                entries = [
                    _hashed(part("keys_schema"), "any", "record"),
                    part("values_schema", place.at(None)),
                ]
                return _checked_if(schema["type"] != "dict", {"map": entries})
            case "model-fields" | "typed-dict":
                return self._record(schema["fields"], place)
            case "dataclass-args":
                return self._record({it["name"]: it for it in schema["fields"]}, place)
            case "named-tuple":
                return self._named_tuple(schema["cls"], schema["fields"], place)
            # The same, in older releases of Pydantic.
            case "call" if hasattr(schema["function"], "_fields"):
                fields = schema["arguments_schema"]["arguments_schema"]
                return self._named_tuple(schema["function"], fields, place)
            case "model" if schema.get("root_model"):
                return self._of_field(schema["cls"], "root", schema["schema"], place)
            case "model" | "dataclass" | "default" | "function-before" | "function-after" | "function-wrap":
                return part("schema")
            case "model-field" | "dataclass-field" | "typed-dict-field":
                return part("schema")
        return _PYDANTICS_SCALARS.get(schema["type"], _HIDDEN)

    def _of_field(self, cls: Any, name: str, schema: Any, place: _Place) -> Any:
        described = self._of(schema, place)
        if not _has_hidden_part(described):
            return described
        try:
            annotation = cls.model_fields[name].annotation if is_model(cls) else get_type_hints(cls)[name]
        except (TypeError, NameError, KeyError):
            return described
        # Its depth is counted anew, in classes.
        classes = tuple(it for it in place.outer if isinstance(it, type))
        declared = self._whole.of_annotation(annotation, replace(place, outer=classes))
        return described if _has_hidden_part(declared) else {"checked": declared}

    def _named_tuple(self, cls: Any, fields: Iterable[Any], place: _Place) -> Any:
        return {"tuple": [self._of_field(cls, it["name"], it["schema"], place) for it in fields]}

    def _tagged(self, choice: Any, union: Any, place: _Place) -> Any:
        """Its tag is needed, even if it has a default."""
        described = self._of(choice, place)
        if "record" not in described or not isinstance(tag := union["discriminator"], str):
            return {"checked": described}
        return {
            "record": [
                {**it, "presence": "needed"} if it["name"] == tag else it for it in described["record"]
            ]
        }

    def _record(self, fields: Mapping[str, Any], place: _Place) -> Any:
        if not self._whole.takes_record(len(fields), place):
            return _UNKNOWN
        cls = next((it["cls"] for it in reversed(place.outer) if isinstance(it, dict) and "cls" in it), None)
        stored_names = {name: it.get("serialization_alias", name) for name, it in fields.items()}
        # A field that is left out may be filled from another that is stored under its name.
        described, is_checked = [], any(stored_names.get(it, it) != it for it in stored_names.values())
        for name, field in fields.items():
            schema, stored_name = field["schema"], stored_names[name]
            of = self._of_field(cls, name, field, place.at(stored_name))
            has_default = schema["type"] == "default"
            is_needed = "default" not in schema if has_default else field.get("required", True)
            # A `None` is stored for one that is left out, unless some code could refuse or omit it.
            is_plain = "checked" not in of
            described.append(
                _field(stored_name, of, is_needed, schema.get("default", ...) if is_plain else ...)
            )
            is_checked |= field.get("validation_alias", name) != stored_name or self._sees_neighbours(schema)
        return _checked_if(is_checked, {"record": described})

    def _sees_neighbours(self, schema: Any) -> bool:
        """Whether it has a validator or a serializer that is given the record's other fields."""
        if isinstance(schema, (list, tuple)):
            return any(map(self._sees_neighbours, schema))
        if not isinstance(schema, dict) or schema.get("type") == "model":
            return False
        if schema.get("type") == "with-info" or schema.get("is_field_serializer"):
            return True
        return any(
            self._sees_neighbours(it) for name, it in schema.items() if name not in ("default", "metadata")
        )


def _has_hidden_part(described: Any) -> bool:
    """Outside the records in it, whose fields have their own annotations."""
    if isinstance(described, dict):
        return described is _HIDDEN or ("record" not in described and _has_hidden_part([*described.values()]))
    return isinstance(described, list) and any(map(_has_hidden_part, described))


def _hashed(described: Any, *unhashable: str) -> Any:
    """For a set's items, or a map's keys. The cluster itself refuses a list or a map for an untyped one."""

    def has_one(part: Any) -> bool:
        if isinstance(part, dict):
            return any(name in unhashable or (name != "names" and has_one(it)) for name, it in part.items())
        return any(map(has_one, part)) if isinstance(part, list) else part in unhashable

    return _checked_if(described != "any" and has_one(described), described)


def _checked_if(is_checked: bool, described: Any) -> Any:
    return {"checked": described} if is_checked else described


def _field(name: str, described: Any, is_needed: bool, default: Any) -> Any:
    presence = "needed" if is_needed else "null_by_default" if default is None else "defaulted"
    return {"name": name, "type": described, "presence": presence}


def _integer(rules: Any) -> Any:
    found = [(name, bound) for name in _BOUNDS if (bound := getattr(rules, name, None)) is not None]
    least = max((int(bound) + (name == "gt") for name, bound in found if name[0] == "g"), default=None)
    most = min((int(bound) - (name == "lt") for name, bound in found if name[0] == "l"), default=None)
    return _checked_if(
        any(int(bound) != bound for _, bound in found), {"integer": {"min": least, "max": most}}
    )


def _one_of(values: Iterable[Any]) -> Any:
    names, others = [], []
    for value in values:
        if type(value) is str:
            names.append(value)
        else:
            others.append({"integer": {"min": value, "max": value}} if type(value) is int else _UNKNOWN)
    return {"either": [{"names": names}] * bool(names) + others} if others else {"names": names}
