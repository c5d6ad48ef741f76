"""A type as data, by which the cluster checks what Redis clients and imports write. The library's `ValueType` reads it.

Whatever fits a description must be readable by the type. So a part with rules that it cannot state is "checked".
"""

import enum
from collections.abc import Iterable
from typing import Any

import msgspec
from msgspec import inspect

from ._models import is_model

_PYDANTICS_TIMES = {
    "AwareDatetime": True,
    "NaiveDatetime": False,
    "PastDatetime": None,
    "FutureDatetime": None,
}

_UNKNOWN = {"checked": "any"}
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
# Settings of a Pydantic model that change no value.
_HARMLESS = {"title", "extra", "frozen", "populate_by_name", "validate_by_name", "validate_by_alias"}
_HARMLESS |= {"validate_assignment", "from_attributes", "json_schema_extra", "arbitrary_types_allowed"}
_MOST_PARTS, _DEEPEST = 500, 16


def describe(kind: Any, *, is_key: bool = False) -> Any:
    try:
        return _Describer(is_key).of(inspect.type_info(kind), ())
    except (TypeError, NameError):
        # It names a class that is not defined yet, or one that no value could be stored as.
        return _UNKNOWN


class _Describer:
    def __init__(self, is_key: bool) -> None:
        self._is_key, self._parts = is_key, 0

    def of(self, kind: inspect.Type, outer: tuple[object, ...]) -> Any:
        """`outer` has the classes that it lies within."""
        self._parts += 1
        cls = getattr(kind, "cls", None)
        if self._parts > _MOST_PARTS or len(outer) > _DEEPEST or (cls is not None and cls in outer):
            return _UNKNOWN
        described = self._unconstrained(kind, (*outer, cls))
        rules = _OTHER_RULES if isinstance(kind, inspect.IntType) else (*_OTHER_RULES, *_BOUNDS)
        return _checked_if(any(getattr(kind, rule, None) is not None for rule in rules), described)

    def _unconstrained(self, kind: inspect.Type, outer: tuple[object, ...]) -> Any:
        match kind:
            case inspect.Metadata():
                return self.of(kind.type, outer)
            case inspect.IntType():
                return _integer([kind])
            case inspect.DateTimeType():
                return self._time(kind.tz)
            case inspect.EnumType():
                return _checked_if(issubclass(kind.cls, enum.Flag), _one_of(it.value for it in kind.cls))
            case inspect.LiteralType():
                return _one_of(kind.values)
            case inspect.UnionType():
                # A float would take an integer too.
                types = sorted(kind.types, key=lambda it: isinstance(it, inspect.FloatType))
                return {"either": [self.of(it, outer) for it in types]}
            case inspect.SetType() | inspect.FrozenSetType():
                return {"set": self.of(kind.item_type, outer)}
            case inspect.CollectionType():
                return {"list": self.of(kind.item_type, outer)}
            case inspect.TupleType():
                return {"tuple": [self.of(it, outer) for it in kind.item_types]}
            case inspect.NamedTupleType():
                return {"tuple": [self.of(it.type, outer) for it in kind.fields]}
            case inspect.DictType():
                return {"map": [self.of(kind.key_type, outer), self.of(kind.value_type, outer)]}
            case inspect.StructType() if kind.array_like:
                return _UNKNOWN
            case inspect.StructType() | inspect.DataclassType() | inspect.TypedDictType():
                return self._record(kind, outer)
            case inspect.CustomType() if is_model(kind.cls):
                return self._model(kind.cls, outer)
            case inspect.CustomType() if kind.cls.__name__ in _PYDANTICS_TIMES:
                has_zone = _PYDANTICS_TIMES[kind.cls.__name__]
                return _checked_if(has_zone is None, self._time(has_zone))
        return _SCALARS.get(type(kind), _UNKNOWN)

    def _time(self, has_zone: bool | None) -> Any:
        digits = [6] if self._is_key else [0, 6]
        return {"time": {"digits": digits, "has_zone": has_zone, "in_utc": self._is_key}}

    def _record(
        self,
        kind: inspect.StructType | inspect.DataclassType | inspect.TypedDictType,
        outer: tuple[object, ...],
    ) -> Any:
        fields = []
        for it in kind.fields:
            # A factory may give another default at each read.
            is_needed = it.required or it.default_factory is not msgspec.NODEFAULT
            fields.append(_field(it.encode_name, self.of(it.type, outer), is_needed, it.default))
        has_code = any(hasattr(kind.cls, it) for it in ("__post_init__", "__attrs_attrs__"))
        if isinstance(kind, inspect.StructType):
            has_code |= kind.cls.__struct_config__.omit_defaults
            if kind.tag_field is not None:
                fields.insert(0, _field(kind.tag_field, _one_of([kind.tag]), True, None))
        return _checked_if(has_code or hasattr(kind.cls, "__pydantic_validator__"), {"record": fields})

    def _model(self, model: Any, outer: tuple[object, ...]) -> Any:
        code = model.__pydantic_decorators__
        by_field = [
            *code.validators.values(),
            *code.field_validators.values(),
            *code.field_serializers.values(),
        ]
        with_code = {name for it in by_field for name in it.info.fields}
        fields = []
        for name, it in model.model_fields.items():
            described, rules = self._of_model_field(it.annotation, outer), it.metadata
            if it.annotation is int and all(type(rule).__name__.lower() in _BOUNDS for rule in rules):
                described, rules = _integer(rules), []
            described = _checked_if(bool(rules or with_code & {name, "*"} or it.exclude), described)
            is_needed = it.is_required() or it.default_factory is not None
            fields.append(_field(it.serialization_alias or name, described, is_needed, it.default))
        has_code = code.model_validators or code.root_validators or code.model_serializers
        has_code = has_code or model.__pydantic_post_init__ or model.__pydantic_custom_init__
        if model.__pydantic_root_model__:
            return _UNKNOWN
        return _checked_if(bool(has_code or model.model_config.keys() - _HARMLESS), {"record": fields})

    def _of_model_field(self, annotation: Any, outer: tuple[object, ...]) -> Any:
        try:
            described = self.of(inspect.type_info(annotation), outer)
        except TypeError:
            return _UNKNOWN
        # `msgspec` passes over Pydantic's rules within a type, as in `list[PositiveInt]`.
        return _checked_if(_is_annotated(annotation), described)


def _is_annotated(kind: Any) -> bool:
    return hasattr(kind, "__metadata__") or any(map(_is_annotated, getattr(kind, "__args__", ())))


def _checked_if(is_checked: bool, described: Any) -> Any:
    return {"checked": described} if is_checked else described


def _field(name: str, described: Any, is_needed: bool, default: Any) -> Any:
    presence = "needed" if is_needed else "null_by_default" if default is None else "defaulted"
    return {"name": name, "type": described, "presence": presence}


def _integer(rules: Iterable[Any]) -> Any:
    """Each rule may have any of the bounds."""
    found = [
        (name, bound) for it in rules for name in _BOUNDS if (bound := getattr(it, name, None)) is not None
    ]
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
